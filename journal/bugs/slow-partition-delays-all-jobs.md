# One overloaded partition delays the jobs of all

**Found by** a run on 48 nodes: at 90,000 `dispatch` messages/s all messages were served, but only 66,000 jobs a second, which waited for 10 s in the median. Idle and saturated partitions had equal backlogs.

**Cause.** The oldest backlog gets three quarters of every gateway's credit. An overloaded partition has the oldest backlog, and cannot spend that. The others share a quarter until their jobs are as old.

**Fix.** A partition that leaves credit unused for 250 ms despite its backlog gets an equal share for 2 s, and its age does not count. The share is at least one job, up to a quarter of the credit: a tester saw it rounded to 0.

**Not built.** A limit of twice the recent leases: a new worker's first poll would no longer get the oldest jobs.

**Cost.** Newer jobs of other partitions overtake those of an overloaded one.

**Test.** `SlowBacklogCreditTest`. The run on 48 nodes showed the cause only by its equal backlogs.
