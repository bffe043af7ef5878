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

**Not fixed.** The gateway would have to tell apart the workers that share a name. The stock client streams over gRPC and polls over REST, through a load balancer, so neither a connection nor an address identifies it.
Letting the polls win instead would stop the streams of a fleet of small stock workers, most of which then pause their polls for up to a minute. That fleet is the case that occurs without a mistake in the names, so the rule stays.

**Tests.** Seed 6 was first kept as an expected failure, which any change of timing could end, while another seed could begin to fail. The random workload had demanded a throughput that `docs/workers.md` excludes for workers of different kinds with one name.
Its polls for 1 or 2 jobs now have another name once the test waits for progress, with the same seeds and limits. I first renamed all polls, and a review found that wider than its reason. `StreamingWorkerSimulationTest.smallPollerSharesABacklogWithAStreamOfItsName` is the expected failure, and passes with another name.

## Different names with one hash

One pair of names in 64 counts as one name. `smallPollerSharesABacklogWithAStreamWhoseNameHasItsHash` is expected to fail. None of these fixes was built:

| Option | Objection |
| --- | --- |
| Exact sets of names | Every demand has them, and a leader sends their union to each gateway at each change. The 64 bits bound both the size and the number of changes; 2,000 names on 48 nodes would not |
| A second hash | It separates a pair, but a few hundred streams fill both sets |
| Exact names for the workers of one gateway | A stock worker's stream and polls reach different nodes, so it helps only a one-node cluster |
| Publish only the small pollers' names, and let each gateway answer with its matches | The likeliest fix. It needs a new exchange, during which a poll must get no job, and a mistake in it deadlocks stock workers |
