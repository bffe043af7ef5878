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

## Queries from the command line

The commands take a gRPC address, and queries existed only in REST. Zeebe's topology has no HTTP address, and the
cluster view that has one needs the operator's token. An HTTP client would also have needed its own TLS setup. Serving the
same JSON queries as `tierflow.v1.Query` took about 80 lines and reuses the gRPC connection.
