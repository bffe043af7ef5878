# A resize that waited held up readiness and balancing

**Found by** reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restarted node stayed unready while a growth waited for a dead node | Readiness needed a leader in every assigned group, and a new partition elects none without all of its nodes | A partition without slots does not count while one of its nodes is down | `HealthTest` |
| A new node received no replica while a resize was paused | Balancing waited for the end of any resize | It runs once a paused resize has no active move | `MembershipTest.newNodeTakesItsShareWhileAResizeIsPaused` |

**Cost.** Replicas may move again when the resize has ended.
