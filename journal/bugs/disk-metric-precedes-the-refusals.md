# The metric of a nearly full disk disagreed with the refusals

**Found by** `MonitoringTest.nearlyFullFollowerStopsNewWorkButNotCompletions`, once in a whole run of the tests.

**Symptom.** A leader's `member_disk_nearly_full` was 0 for a restarted follower, and it still refused a creation for that follower's disk.

**Cause.** The metric showed the control group's record, which a heartbeat sets. The refusals follow the follower's announcements, which come every 750 ms. I read that from the code, and did not reproduce the order.

**Fix.** The metric shows the value that decides the refusals. The test is unchanged.
