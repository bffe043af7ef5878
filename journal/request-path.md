# Where a request's time goes

**Method.** A patch that is not in the repository stamps an eighth of the publications at twelve points in all processes, and an eighth of the Raft entries at eight. Three nodes of 4 cores, `shipment`, 2,000 workers, loopback.
"Typical" is the mean of the calls from the 45th to the 55th percentile, and "slowest" of those from 98.5 to 99.5. Times are in ms.

| Stage | Limit | Scale 0.66, quiet machine: typical | Slowest | Scale 1, busy machine: typical | Slowest | 5,000/s, busy machine: typical |
| --- | --- | --- | --- | --- | --- | --- |
| The generator, until its send | 0 | 0.6 | 1.7 | 1.7 | 4 | 0.8 |
| Socket, until the gateway has parsed it | 0.05 | 0.7 | 1.4 | 1.6 | 8 | 0.6 |
| To the main loop; credit | 0 | 0.2 | 0.2 | 0.6 | 90 | 0.1 |
| To the leader's loop | 0.05 | 1.1 | 1.8 | 2.0 | 27 | 0.7 |
| The engine's queue | 0 | 0.2 | 0.4 | 0.6 | 47 | 0.1 |
| Execution, and the wait for the previous commit | 0.05 | 2.8 | 5 | 5 | 27 | 1.3 |
| **Commit** | 0.45 | 4.6 | 7 | 10 | 53 | 2.9 |
| Back to the gateway, with any wait for another slot | 0.05 | 1.1 | 12 | 4 | 36 | 0.9 |
| To the client's loop, and to the client | 0.05 | 0.4 | 0.8 | 2.0 | 17 | 0.7 |
| **All** | **0.7** | **11.9** | **30** | **28** | **308** | **8.1** |

The limit is six loopback hops of 0.05 ms, an fsync of 0.35 ms and the execution. The quiet columns are the middle one of three runs of 2 s, which differ by 3%.
The busy machine had a load average of about 90 on 32 vCPUs and a shared disk, so its columns show the order of the stages and not the product's latency. Scale 1 was not traced on a quiet machine.

| A commit's hops | Quiet, scale 0.66 | Busy, scale 1 | Busy, 5,000/s, one thread |
| --- | --- | --- | --- |
| Partition loop to the socket | 0.61 | 1.18 | 0.24 |
| Until the follower has read it | 0.52 | 0.85 | 0.18 |
| To the follower's partition loop | 0.33 | 0.68 | 0.09 |
| Log writer and back, with an fsync of 0.35, 0.52 and 0.24 | 1.34 | 2.67 | 0.83 |
| Partition loop to the socket | 0.57 | 0.97 | 0.09 |
| Until the leader has read it | 0.61 | 1.05 | 0.33 |
| To the leader's partition loop | 0.41 | 0.91 | 0.14 |

**The nodes mostly wait.** At scale 0.66 their loops use one core of four. Each hop waits about half of the pacer's period of 1 ms, and a call has about twenty, counting the previous commit's.
The slowest calls on the quiet machine are those that pass a second commit or meet a slow one.

## Designs

Three designs tried to remove hops or waits, and none is in the product. "Gateway's median" is from parsing to the reply. Variants took turns inside one cluster in windows of 3 s, at scale 1 unless stated.

| Design | Loops' CPU per message, µs | Gateway's median, ms | Verdict |
| --- | --- | --- | --- |
| As before, in three runs on a saturated machine | 171, 178, 178 | 32, 43, 22 | |
| Raft's tasks and a flush before the engines' runs, and a second flush after them | 180, 180, 183 | 31, 27, 21 | Dropped: two flushes per iteration cost about what they save, and a failover's backlog drained no faster. The commit "Flush a loop's short tasks before its engines run" has it |
| As before, in the quietest run | 158 | 20 | |
| A period of 0.3 ms | 187 | 11 | The [known curve](movable-loops.md#period-proposals-and-hand-offs) |
| No pause | 182 | 9 | The same |
| No wait for the previous commit | 172 | 17 | The same |
| The main loop on the partitions' thread while they fit, which removes four of a commit's six hand-offs between threads. Scale 0.6, eight windows each, busy machine | 170, against 164 | 18.2, against 18.9 | Dropped: an append then waits for the end of a longer iteration. The commit "Keep the main loop with the partitions while they fit one thread" has it |
| One partition loop per core, at scale 0.66, three runs each | Not measured | 11.8 to 13.9, against 11.8 to 12.1, with the generator | Dropped. It gained nothing on 48 machines either |
| Time slices of 0.1 ms for the log writer, and 0.5 ms for the loops; envelopes encoded into an array | 117 to 123, against 103 | 14 to 18, against 14 | No gain; the windows differed by more than the variants could |

## CPU

In a profile at scale 1, the path is 37% of a node: sockets and loops 9, gRPC 9, envelopes 7, jobs 3, routing 3, Raft 3, and the rest 3. The kernel has 10 of those points, half of them for writes to clients.
No other frame has more than 2.5%. The path allocates about 11 KB per message, of which 3 KB are the followers' copies of the entries and 2 KB parsed envelopes.
This work has removed only the job broker's visits of all partitions (2.2% of a node on 48 machines before; not measured after).

## What stands in the way

- **Latency against CPU.** Every variant that shortens the hops makes batches smaller. Only a cheaper iteration or entry moves that curve, and their cost is spread over protobuf's generated code, Netty and the kernel.
- **More cores.** Every envelope and every call passes the main loop, which has a fifth of the loops' time. It is therefore full when the loops use about 5 cores, against the 3 that a node of 4 cores gives them, and sooner as the engine gets cheaper.
  That estimate is a ratio of at most 1.6 for 8 cores; it was not measured. Nodes above 4 cores now have more partition loops, because one with two of five leaders would have been full first.
- **48 nodes.** Periodic work is 3% of a node at scale 1, so aligned timers would help only an idle cluster, and stay out. The cost at scale 0.1 was not measured again.
