# Auditing events, backups and repairs

## Problem

The audit compared clients' calls only with jobs and reads. Exports, the index, backups, the log archive, user tasks and repairs had only their authors' tests, most of them in the simulator.

## Design

| Subject | Options | Choice |
| --- | --- | --- |
| Reading events | The gRPC stream, with a copy of its schema; or `tierflow export` | The command. Its cursor and its restarts are then audited too |
| History level | `variables` throughout checks the most, but is not the default and costs the most CPU | A random level before each fault. Each instance is checked as far as its own level allows |
| A sink that is down | Closing the pipe loses lines that the command rightly counts as written | The audit stops reading, or kills the command and drains the pipe |
| Exact counts | An instance whose creation had an unknown outcome can still run at the end. Ranges would hide a lost instance among hundreds of unknown creations | The workers keep running until the index has no such instance. A quarter of the user tasks stay open, so no expected count of running work is trivially 0 |
| A backup's content | A read shows no buffered message, id or idempotency key | The restored instances are driven to their end, and one creation and one message are repeated |
| Bounds of an archive's point | Only its time is published | It must have what was acknowledged before the previous point |
| Repairs | A model of modification and migration would repeat the engine | Only repairs that must change no result, racing with messages. Every existing check then applies |

Two first failures were the checker's: a thrown error also ends a job, and the concurrent repeat of a read can be answered after its instance has ended.

## Runs

All shared their cores with other work, at load averages of 20 to 115. None had a loss or a wrong answer.

| Nodes | Minutes | Faults and additions | Longest time for which a key was unusable |
| --- | --- | --- | --- |
| 3 | 3 | Kills, pauses, cuts, old and empty disks | 2.5 s |
| 5 | 6 | Takeovers, two kills, a reboot, clock steps | 3.0 s |
| 3 | 7 | Random ones; 150 MB of further state, Kafka and PostgreSQL | 11.1 s |
| 5 | 6 | Overlapping outages, takeovers with old disks, repairs | 5.5 s |
| 3 | 5 | Random ones; restores from the log archive | **18.1 s** |
| 3 | 7 | Random ones; 16 MiB of state memory | **16.6 s** |
| 3 | 10 | Random ones | 13.6 s |

## The progress limit on a loaded machine

The limit of 15 s had failed in two of four runs. A run with only restarts of all nodes, on three cores that the nodes shared with the recorder, failed 652 of 7,564 checks, with up to 49 s.
The CPU time of each thread was sampled every 2 s.

| Time after the kill | What the probes got | Where three cores went |
| --- | --- | --- |
| 0 to 10 s | No connection | JIT compilers 1.0 to 1.2, class loading 0.7 to 1.2, compiling the deployments 0.6 |
| 10 to 20 s | `UNAVAILABLE` or a timeout | JIT compilers 1.0 to 1.5, event loops 0.8 to 1.1 |
| Later | `RESOURCE_EXHAUSTED` within 20 to 200 ms | JIT compilers 0.9 to 1.2, event loops 1.0 to 1.5, the warm-up 0.3 |

No core was idle, and no node waited for another. The compilers took a third of the CPU throughout, because the next restart came after 35 to 40 s. The load is open, so the open cases grew from 450 to over 4,000, and their retries
exceeded what the cold nodes could serve. `status` shows no problem during an overload, so the next fault did not wait for its end. The refusals are the documented ones, and a lack of CPU is the likely cause. No run on an idle machine has confirmed that.

A fifth of the load still failed, with 25 s, but other processes used the same cores in that run, so it neither confirms nor refutes this. A violation now lists the time by answer, and the progress lines have the load average.

A second cause was the audit's own. A node stays degraded until its delay is below 25 ms, and the background delays of up to 30 ms each way kept one degraded for 104 s, of the 120 s that a recovery may take. They now end when that is the only problem left.

## Checks outside the audit

Scripts drove real processes through REST and the command line, and compared them with plain models.

| Comparison | Result |
| --- | --- |
| The engine against the index, PostgreSQL and JSON Lines, for random calls, repairs and listeners on a model with most elements, across kills, resizes, gaps, index moves and restores | A scope stayed interrupted after a modification. In two runs, polls with leases of 1.5 s missed 11 and 6 jobs that the index listed as open; such a poll omits a partition that takes over 150 ms, which is the likely cause on that overloaded machine. Ten more rounds at a load average of 140 missed none |
| Odd text and dates through searches | Element types had the wrong spelling, and a search by a variable depended on its JSON escapes |
| An export to a file that fills | The next run's first event joined the partial line |
| Kafka and PostgreSQL against the audit's export, while both and their commands were killed | 776,793 events of 13,269 instances were equal |
| Versions and bindings against a model, across deletions, kills, a wipe, resizes and two restores | 3,527 selections were right |
| Racing assignments through task listeners, under kills, pauses and resizes | 1,857 answers matched their listeners |
| Overwrites, cancellations and messages against a model, with 16 MiB of state memory, kills, wipes, resizes and backups | Equal in 10 rounds |
| 1,000 competing instances in other slots; six batches over 1,200 instances; both under kills, pauses and resizes | Each message and each item applied once |
| The audit's clients on both clusters during two planned switches, each with a kill | No loss or wrong answer in 6,348 messages. The machine was overloaded, so the rate was low |
| A primary with a lease that loses the store, and two racing promotions | It stopped after 28 s, and one standby won. The replaced primary still answered searches |
| Roles, expiry, key rotation and a provider's outage on three nodes; compression, small windows, cancellations and paused streams with grpc-js | As documented |
