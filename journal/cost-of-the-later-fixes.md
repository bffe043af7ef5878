# What the fixes after the speed work cost

**Question.** Timers' trials, the order of several keys and announced cuts all touch a request's path. The cuts pause every partition once a second while the archive runs.

**Method.** `2664b9ff0` against `3416dd390`, alternately, three runs each on a quiet machine of 32 cores. Three nodes of 4 cores, 16 partitions, 300,000 instances of `shipment`, `bin/measure-backup start load archive` with windows of 18 s.
REST ran for 10 s between the two. No run had a refusal, an error or a violation.

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| gRPC, 30,000 messages/s | CPU per message, µs | 248, 237, 213 | 228, 242, 258 |
| | p50, ms | 9.6, 9.7, 9.0 | 9.1, 8.9, 12.5 |
| | p99, ms | 37, 40, 38 | 39, 36, 106 |
| REST, 9,000 messages/s | CPU per message, µs | 405, 427, 412 | 406, 407, 409 |
| | p99, ms | 32, 74, 24 | 18, 26, 28 |
| gRPC with the archive | CPU per message, µs | 260, 266, 252 | 269, 254, 264 |
| | p50, ms | 10.4, 11.8, 10.2 | 11.6, 9.8, 17.8 |
| | p99, ms | 85, 74, 68 | 87, 63, 97 |
| | Slowest call, ms | 227, 173, 186 | 307, 182, 282 |
| | Worst age of the newest point, s | 1.75, 1.82, 1.92 | 1.54, 1.55, 1.62 |

The third run after the fixes waited 133 s for its virtual CPUs, and the others 5 to 21 s. The two undisturbed runs show no cost beyond the spread, but one of them has a slowest call of 307 ms with the archive.

**Not measured.** Large messages, models whose timers need trials, instances with buffered messages for several keys, and the commits after `3416dd390`.
