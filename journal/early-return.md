# The end of the warm-up

**Problem.** A restarted node led again only after 25 to 31 s. Its warm-up ended after 40,000 calls and a second in which the JIT compilers used less than half a thread.

One idle node on 4 cores of a busy machine. Cells are the CPU time of the warm-up's loop per call in µs, by the second since the JVM's start. Each row is one run.

| JVM options | 7 s | 10 s | 13 s | 16 s | 19 s | Final | 40,000 calls at | Compilers idle at |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 1,298 | 204 | 125 | 88 | | 70 | 15 s | 18 s |
| `CICompilerCount=5` | 2,067 | 201 | 114 | 73 | | 73 | 15 s | 18 s |
| No detour through unprofiled C1 code (`Tier3DelayOn`) | 7,551 | 570 | 239 | 146 | 99 | 72 | 20 s | 27 s |
| Lower thresholds for C1, without load feedback | 6,888 | 342 | 325 | 160 | 102 | 66 | 19 s | 29 s |
| Three times the thresholds for C2 | 3,113 | 338 | 297 | 120 | 120 | Not reached | 17 s | 20 s |

No option helps, and the machine's other load probably explains the slower rows. In every row, a call costs at most 1.5 times its final cost once 40,000 have succeeded, and the compilers then work for 3 to 10 s on methods that add little.
So the count alone ends the warm-up. The load is a closed loop, so a slower machine takes longer by itself.

**What stands in the way of 10 s.** The JVM needs 5 s until the first synthetic call, and the compilers about 25 CPU-seconds for the hot code, beside a follower's real work.
Half as many calls would end it 2 to 3 s sooner, at twice the final cost per call. Leaderships at scale 0.66 and two compiler threads would then need all four cores.

This was [undone](node-return.md): it doubled the stall at the return.
