# A follower's disk counted as nearly full for as long as the control group was down

- **Found by** reading the code, and reproduced in simulation.
- **Symptom.** Without a control quorum, partitions kept refusing new work after a follower had space again, or had stopped. They also kept accepting it while a follower's disk filled.
- **Cause.** A leader knew its followers' disks only from the control group's record.
- **Fix.** The announcements that every node sends to every member carry the flag. The record serves only until a node's first announcement.
- **Test.** `NearlyFullAnnouncementTest`.
