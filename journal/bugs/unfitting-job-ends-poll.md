# A poll that does not wait ended at the first job that did not fit

**Found by** an independent model tester of the gateway.

**Symptom.** With two jobs of 2 MB before 100 small ones, such a poll omitted small jobs, although it promises all that fit.

**Cause.** The gateway stopped gathering once it held 3 MiB, and cut the response before the job that crossed that size.

**Fix.** The gateway returns that job's lease, and tells the leaders how many bytes are left. A leader skips larger jobs by their stored sizes, without loading or leasing them,
and puts them back when the poll ends. Its evidence of an empty backlog names the limit, and other polls get no such evidence while it has skipped a job that they accept.

A search for a job that fits into the last few bytes would read the whole backlog for each full response. So a response is still full at 3 MiB, but its last job may take it to 3.75 MiB.
Only a job above 750 KB then starts a search.

| Option | Why not |
| --- | --- |
| Return the job and go on | Leaders push the oldest job first, so it comes again at once |
| Hold the skipped leases in the gateway | Each poll would transfer and lease the whole backlog. Unsettled leases also delay the short polls of other job types |

**Cost.** Such a poll reads the instance of each waiting job of its type, for at most 700 ms. The skipped jobs reach no other worker meanwhile.

**Tests.** `LargeJobPollTest.getsTheSmallJobsBehindOneThatDoesNotFit`, `JobDispatchTest.jobsAboveThePayloadLimitWaitUntilTheLimitEnds`, and `scripts/operator/unfitting-job-ends-poll.py`.

## The fix let a paused node withhold jobs

**Found by** an independent model tester of clients, before the release.

**Symptom.** If the poll's node was paused meanwhile, long polls through other nodes got none of the skipped jobs for 8 s.

**Cause.** The limit of 700 ms is the gateway's own timer. For a silent gateway, the leader put the jobs back only when its registration expired.

**Fix.** At each tick, the leader pings a gateway for which it has skipped jobs. It puts them back once a ping times out, as it does with unsent pushes.

**Cost.** At most one ping per tick while jobs are skipped.

**Tests.** `JobDispatchTest.jobsSkippedForASilentGatewayGoToAnotherAfterThePingTimeout` and `scripts/clients/paused-node-withholds-skipped-jobs.py`.
The test was run without the check at each tick, and failed: the other gateway got neither of the two jobs.
