# REST beside gRPC

The Java client uses REST by default, so REST carries real load. Both protocols become the same command after
parsing. The question was whether REST needs a path of its own.

## Measured

`ProtocolBenchmark` publishes messages with new keys through the Java client, to one node of three, with four
partitions. The protocols alternate. The table has the range of three rounds, after two for warm-up. CPU is that of all
three node processes, including their idle work and the JIT compiler. The 32-core machine had a load average of about
90 from other work, so only the comparison means anything.

| Variables, callers, calls per round | Protocol | p50, ms | p99, ms | Node CPU per call, ms |
| --- | --- | --- | --- | --- |
| 100 bytes, 64, 15,000 | gRPC | 11.9-13.8 | 24-34 | 0.28-0.32 |
| | REST | 10.8-12.1 | 22-29 | 0.34-0.39 |
| 100 bytes, 1, 300 | gRPC | 4.8-5.1 | 19-23 | 3.5-3.7 |
| | REST | 4.3 | 14-16 | 3.2-4.4 |
| 250 KB, 1, 60 | gRPC | 12.2-15.5 | 48-67 | 12.8-20.2 |
| | REST | 21.6-23.9 | 66-96 | 14.5-17.3 |

Under concurrency, REST costs the nodes 11 to 28% more CPU per call. With one caller, the commit dominates and the two
cannot be told apart. With 250 KB, REST takes 6 to 12 ms longer although the nodes' CPU ranges overlap. The likely cause
is the client, which converts the variables once more for a REST body; that was not profiled. REST keeps the shared path.

## Parsing a body

In the [table of all workloads](../docs/benchmarking.md#workloads), REST has the worst ratio: up to 1.36 times the CPU of gRPC, with the changes below. A message of 4 MB was worse still, at 22 a second on three nodes.

Jackson read a body three times: to bound its fields, to split it, and to validate the variables. Each pass had its own scan for bytes outside ASCII, the variables were decoded to a string and encoded again, and each scalar field had a parser of its own.
With [trap limits of 0](jit-and-failover.md), C2 neither vectorizes those loops nor uses its intrinsics for strings.

`ValidatingScanner` replaces the scanner for small flat objects, and accepts nested documents of any size. It and the engine's `JsonScanner` search strings eight bytes at a time. Splitting bounds the fields itself, and variables stay bytes.
The variables are still validated once more, which keeps one path for both protocols.

Thread CPU time from a body to its command, with the node's JVM options, both versions at once on a busy machine, three rounds:

| Body | Before, us | After, us | Bytes allocated, before; after |
| --- | --- | --- | --- |
| 268 bytes | 3.3, 3.2, 3.2 | 1.3, 1.3, 1.1 | 6,160; 1,536 |
| 67 KB, a list of objects with text outside ASCII | 1,455, 1,382, 1,308 | 742, 829, 789 | 1.4; 0.7 MB |
| 4 MB, one string | 11,119, 9,780, 9,821 | 3,875, 3,957, 3,735 | 12; 4 MB |

What is left of REST's surcharge is in the kernel and in Netty's codec. In a profile, the parsing and the response's JSON were each under 1% of a node, and the two system calls over 3%.

## Messages of 4 MB

I took the parsing for the limit, but the nodes then used only 1.3 cores. A peer got one write of 256 KiB per iteration, so a message waited for 16 periods of the pacer. On a machine with too few cores, a period is 4 ms.
An iteration now writes up to 1 MiB, which is what Netty reads in one.

Three clusters of three nodes ran at once on 12 busy cores, each with one caller per node. Messages per second, in three windows of 4 s after one for the JIT:

| Before | With the scanner | With the larger writes too |
| --- | --- | --- |
| 5.8, 6.0, 6.8 | 6.3, 9.3, 7.8 | 10.0, 12.3, 12.5 |

On a quieter machine, a new cluster took 1,280 such messages in 24 s, including its start.
A gateway still has one such call in flight, so that it cannot delay the small ones for long. Zstandard is now the largest part of its CPU time, and runs on the leader's loop.

## Queries from the command line

The commands take a gRPC address, and queries existed only in REST. Zeebe's topology has no HTTP address, and the
cluster view that has one needs the operator's token. An HTTP client would also have needed its own TLS setup. Serving the
same JSON queries as `tierflow.v1.Query` took about 80 lines and reuses the gRPC connection.
