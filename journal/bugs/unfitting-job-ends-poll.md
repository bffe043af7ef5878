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
