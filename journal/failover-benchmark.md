# Correcting the failover benchmark

**Problem.** A profile of release 0.3.0 showed two artefacts in `chaos`, which a later speed change would otherwise have claimed as its gain.

1. The generator loaded 56 to 79 classes at a run's first kill, and discarded compiled code. On 4 starved cores that was 230 to 470 ms of a stall of 1,214 ms.
2. `chaos` waited for readiness, which comes after at most 20 s, while a node can be cold for 40 s. Later kills then met a survivor that still compiled.

## The generator's classes

| Option | Verdict |
| --- | --- |
| An unmeasured first kill | Rejected: it leaves out a fault, and would also hide what the first failover costs the nodes |
| Load all classes of gRPC and Netty | Not built: unused subclasses would make the steady state's calls polymorphic, and lambdas stay unlinked |
| **Lose a proxied connection before the load** | Built, as `FailureRehearsal`. The cluster sees only a few closed connections |

With `-Xlog:class+load`, a first kill loaded about 35 classes of gRPC's and Netty's client before, and one after. The rest belong to the JDK's process handling and to the status client, on the main thread.
My first version waited for the interrupted long poll's answer, and so timed out against a gateway that holds polls for longer.

## The cold survivor

A fault now waits until no node's health is `COLD`. The old case is the scenario `kill-beside-cold-node`, with a target of its own.

## Release 0.3.0 under both benchmarks

The nodes are those of `7281d04a` in both columns. They ran alternately on an otherwise idle VM with 32 AMD EPYC cores: three nodes of 4 cores, fsync 0.2 to 0.4 ms, no violation.
To repeat the right column, copy `loadtest/src/main` into a checkout of that release.

```sh
bin/measure chaos --workers 2000 --threads 6 --verify-sample 3000 --scenario kill-leader --faults 3 --scale 0.66 --population 200000 --warm-up 20s
```

| ms | Released benchmark | Corrected |
| --- | --- | --- |
| Stalls of three runs | 610, 611, 381; 610, 466, 577; 698, 500, 431 | 586, 451, 385; 648, 425, 389; 746, 379, 387 |
| Median; worst | 577; 698 | **425; 746** |
| After the return | 908, 504, 319; 328, 624, 875; 725, 692, 699 | 737, 620, 427; 276, 920, 965; 227, 774, 633 |
| Until p99 is under 50 ms | 400 to 13,700; median 8,050 | 5,800 to 8,900; median 8,000 |
| The generator's longest lag | 64, 29, 31 | 24, 25, 22 |
| Jobs that waited for their timeout, per run | 23, 15, 13 | 8, 15, 20 |
| Refusals per run | 0, 0, 0 | 74, 229, 0 |

The first run of the left column waited 49 CPU-seconds for its host, and the others at most 3.

**Wrong guesses.** I expected the first kill to gain most. It did not gain at all, and is still each run's slowest, so that cost is in the nodes: they have never run a real failover.
I also expected longer runs, but both took about 167 s: on this machine a node's warm-up had ended when it became healthy, so the new wait did nothing.
The later kills are faster all the same (median 388 against 483 ms). With six kills each, and no known cause, that may be chance. The refusals are unexplained too.
Speed work compares with the right column.
