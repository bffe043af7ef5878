# From a node's start to its first acknowledgement

**Problem.** A restart that costs a group its majority stalls clients until the node votes and acknowledges entries again. With the AOT cache, that took 3.2 s on one machine, and 3.2 to 6.6 s on 48.

## The timeline

Three nodes with 700,000 instances and a log of 1 GiB that was not in the page cache, on five cores of a busy machine. The phases are from a wall-clock profile of one start, and the logs of the three nodes.

| ms | Before | After | What remains |
| --- | --- | --- | --- |
| Launcher | 20 | 20 | |
| The JVM, without the pre-touch | 300 | 300 | It loads all 13,400 classes of the cache before `main` |
| Pre-touch of 1 GiB | 60 to 1,040 | 0 | It runs after the start |
| Command line, settings and logging | 285 | 200 to 290 | picocli has Java 5 class files, which the cache cannot hold |
| Threads | 60 | 30 | |
| RocksDB's library, and the store's opening | 330 | Beside the log | |
| The log, after that | 610 | 550 to 840, from the start of the row above | The disk: `dd` with four readers took 510 to 610 |
| Listeners and the console's files | 135 | 40 | |
| Connections and admission | 230 to 300 | The same | Interpreted code, and an fsync of `known-processes` on each side |
| Election and the term's first commit | 200 to 400 | The same | |
| **The replay of the node's own log** | **Up to 2,400** | 0 | |

The last row was the surprise. The logs showed every replica admitted after 1.8 s, and the last engine on the survivor after 4.2 s. It is [a bug](bugs/replay-blocks-acknowledgements.md), and its cost grows with the write buffers.

## Changes

1. **A replay is no backlog.** See the bug.
2. **The heap's pages are mapped by the warm-up**, which begins once the node's groups have leaders, with `MADV_POPULATE_WRITE`. `java -version` took 0.35, 0.68, 1.00 and 1.49 s with `AlwaysPreTouch`, and 0.28 to 0.45 s without: the host must first supply the pages.
   Touching them from Java would crash if a user's options let G1 uncommit a region. Leaving them to their first use would put the faults of a promotion into a pause.
3. **Four threads scan the log's segments, beside the store's opening.** One thread applies their record headers in order. This replaces the prefetcher, which copied each byte once more. A node with a sole replica had read the log twice.
4. **Libraries that need no setting load beside the command line**, and the console's files and the metrics beside the disk. The BPMN compiler's warm-up waits for half a second.
5. **The container image includes the cache**, local clusters use it, and a node without one logs that.

Changes 3 and 4 were timed only by their rows above.

## Result

Seconds from the launcher's start, alternately, on that machine. Its load average was above its 32 cores, which delays both builds.

| | Before | After |
| --- | --- | --- |
| All 17 replicas admitted, idle, with the cache | 2.81, 2.92, 2.71 | 2.10, 1.80, 1.73 |
| The same without it, not alternately | 3.14, 3.52 | 2.38, 2.57 |
| All 16 engines run, with a second node down and 6,000 messages/s | 5.42, 2.87, 3.03 | 2.80, 2.55, 2.12 |

Only the first restart of each build in the last row had much to replay.

## What stands in the way of 1 s

The JVM, the settings and the admission take 0.8 s one after the other, and the log 0.5 s at 2 GB/s. At 250 MB/s it takes 4 s.

| Option | Why not |
| --- | --- |
| An index for each sealed segment, so that only the tail is read | The node would vote before it knows that its log is intact. That is sound only for entries that the store has flushed, and needs a new format |
| Deleting flushed segments at once | With one write buffer for all groups, the oldest unflushed entry is by estimate 700 MB back. Not measured |
| Reading with `O_DIRECT` | 0.66 to 0.69 s with `dd`, against 0.51 to 0.61. The replay then finds nothing cached |
| Starting Raft before the clients' ports are bound | It saves 40 ms, and a node whose port is taken would join and leave at each attempt |
| Training in the service's `ExecStartPre` | After an update of the JDK, the restart that follows a crash would take 25 s longer |
| Initializing the classes of Raft, the transport and the control tier while the disk is read | Tried on 24 nodes, six times each: the last admission came 0.37 to 0.47 s after the listeners without it, and 0.40 to 0.62 s with it. The main loop is busy throughout, in interpreted code that grows with the number of peers |
| Connecting to peers while the disk is read | The addresses and the cluster's id are in the metadata, which counts only once the disk has passed its checks |

## Wrong guesses

- **That the peers' backoff mattered.** It is at most 100 ms, and the restarted node dials by itself.
- **That the recovery was bound by its one thread.** Four threads wait for the same disk. The gain is that they start 0.3 s sooner.
