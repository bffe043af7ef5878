# A period of 0.5 ms, and three partition loops on four cores

## Problem

At scale 1, three nodes of 4 cores had a median of 14 ms and a p99 of 45 to 60 ms, so that load was sustained only on a quiet host. [A call has about twenty hops](request-path.md), and each waits for half a period.

## Method

Three nodes of 4 cores on an AMD EPYC (Zen 3) VM, `shipment`, 200,000 live, 2,000 workers. A file switched the variant in the running cluster. Windows are 4.5 s, two per variant, in random order; the checker found no violation.
A second cluster ran on the machine's other 16 cores, with its data in memory, and the host withheld 131 CPU seconds in 700 s. **So p99 differs by up to a factor of 2 between windows, and only CPU and the median separate the variants.**

`c` is a client loop, `m` the main loop and `p` a partition loop; a space separates threads. Cells are us per message and publish p50 / p99 in ms.

## Options at scale 1

| Period | Threads | Further change | First window | Second window |
| --- | --- | --- | --- | --- |
| 1 ms, as before | Automatic | | 173; 14.3 / 60 | 197; 14.8 / 62 |
| **0.5 ms** | **Automatic** | | **196; 9.1 / 35** | **198; 9.1 / 33** |
| 0.25 ms | Automatic | | 244; 9.7 / 72 | 218; 7.1 / 39 |
| None | Automatic | | 234; 5.7 / 34 | 250; 5.0 / 28 |
| 0.5 ms | `ccm pp` | | 180; 9.4 / 44 | 177; 9.7 / 37 |
| 0.25 ms | `ccm pp` | | 196; 7.8 / 51 | 196; 8.5 / 45 |
| 0.5 ms | `cc m pp` | | 201; 12.4 / 81 | 188; 9.9 / 44 |
| 0.5 ms | `ccm p p` | | 217; 8.9 / 47 | 219; 8.9 / 35 |
| 0.5 ms | `ccm pp` | No wait for the previous commit | 199; 10.1 / 75 | 186; 8.7 / 37 |
| 0.5 ms | `ccm pp` | The store's and the index's threads in `SCHED_IDLE` | 183; 10.8 / 80 | 183; 9.6 / 50 |
| 1 ms | Automatic | A | 186; 14.2 / 56 | 177; 12.4 / 42 |
| 0.5 ms | `ccm pp` | A | 191; 10.2 / 42 | 193; 10.4 / 45 |
| 1 ms | Automatic | B | 187; 13.7 / 48 | 167; 13.4 / 46 |
| 0.5 ms | `ccm pp` | B | 189; 10.6 / 50 | 181; 11.9 / 93 |
| 1 ms | `ccm pp` | A and C | 173; 11.6 / 53 | 180; 13.6 / 88 |
| 0.5 ms | `ccm pp` | A and C | 198; 14.2 / 100 | 197; 10.9 / 110 |
| 1 ms | `ccm pp` | B and C | 177; 12.0 / 50 | 177; 13.0 / 56 |
| 1 ms | `ccm pp` | B and C, no wait for the previous commit | 202; 15.9 / 86 | 187; 10.4 / 77 |
| 1 ms | `cc m pp` | B and C | 191; 14.2 / 89 | 177; 12.5 / 94 |
| 2 ms | `ccm pp` | B and C | 182; 21.7 / 76 | 158; 18.3 / 76 |

- **A:** a thread sends what other threads have queued before it reads its sockets, and not only at the end of its iteration.
- **B:** the end of the partitions' iteration wakes the main loop's thread for a flush, without a poll.
- **C:** a thread without sockets never pauses.

A commit crosses threads four times, so I expected A, B and C together to halve it at the old number of system calls. **None beat a shorter period.** At 1 ms they saved 1 to 2 ms, and at 0.5 ms they lost.
The likely reason is that the partitions' thread is about 80% busy, so a task waits for the engines' runs and not for a pause. The commit "Switch the pacing in a running cluster" has their code.

Two fixed threads cost a tenth less than the automatic placement, which takes a third thread after each burst. The placement stays: its p99 was lower, and with 5 million instances the partitions' thread has even less slack.

## Higher and lower loads

| Variant | Scale 1 | Scale 2 |
| --- | --- | --- |
| 2 partition loops, 1 ms | 173; 14.3 / 60 and 197; 14.8 / 62 | 148; 30 / 132 and 158; 51 / 255 |
| 3 partition loops, 1 ms | 173; 13.9 / 46 and 170; 13.8 / 45 | 144; 29 / 119 and 143; 28 / 119 |
| **3 partition loops, 0.5 ms** | **196; 9.5 / 41 and 187; 8.7 / 31** | Not run |
| 3 partition loops, 0.5 ms, a new thread at 70% | 206; 8.3 / 30 and 216; 8.6 / 39 | 152; 23 / 97 and 154; 24 / 127 |
| 2 partition loops, 0.5 ms, a new thread at 70% | Not run | 166; 40 / 167 and 158; 52 / 269 |

The rows with three loops are from a second cluster, which ran after the first. With two loops, the one with three of a node's five or six leaders was 88% busy at scale 2, and could not be split.

At 5,000 messages/s the median was 2.2 to 2.7 ms in all eight windows: with and without pacing, with and without the wait for the previous commit, and on one or two threads. The generator's own tick is about 0.5 ms of that, and an fsync 0.3 to 0.45 ms.

## Decision

The load that is sustained counts for more than the CPU at a load that leaves half of the cores idle. The period of 0.5 ms costs about a tenth more CPU at scale 1, and takes a third off the median and p99.
It does not apply to a saturated thread, which never pauses. `min-loop-period=1ms` restores the old trade-off.
