# Streams and small polls of one name block each other (open)

**Found by** seed 6 of `ElementSimulationTest`, after unrelated changes of timing had given it another mix of workers.

**Symptom.** After the faults had ended, the workload did not finish within 2 minutes. About 13 jobs a second were delivered beside a backlog, and long polls came back empty after 2 s. No answer was wrong. An earlier commit had delivered 52 a second on that seed.

**Cause.** All simulated workers have one name, and poll for 1 to 4 jobs. The gateway takes streams and polls of one name for one stock worker, whose deadlock it must prevent: a poll for 1 or 2 jobs gets none while a stream of its name has one,
and stops those streams on its own gateway meanwhile. These rules are unchanged since 0.3.0.

| Variant of that seed | Jobs a second | Passes |
| --- | --- | --- |
| As it is | 13 | No |
| No overload is ever detected; the old `ActiveNames`; a dispatch at every demand | 13, the same run | No |
| Backlog checks not at whole seconds | 16 | Yes, after 141 simulated seconds |
| Polls for 4 to 7 jobs | 43 | Yes, after 73 |

My first guesses were the new overload detector and the idle job queue. Undoing the whole seconds would have made the seed pass by chance, at the same slow rate, so I left them.

**Not fixed.** The gateway would have to tell apart the workers that share a name.

**Test.** `ElementSimulationTest.streamsAndSmallPollsOfOneNameEndTheirBacklogInTime` runs that seed as an expected failure, and the default seeds omit it.
