# A restart found no quorum beside a replica that had received a snapshot

**Found by** a review of the promise that a restart with a token serves "at any time".

**Symptom.** C receives a snapshot, and B fails meanwhile. A then fails, and B restarts with its token. B and C are a majority with intact disks, but B waits for A.

**Cause.** C had no record of B's token, for two reasons. Each snapshot dropped all records, because the entries that it skips may have demoted C. And after a start without its own token, C requested records only once it had caught up, when B was gone.

**Fix.** Only configuration entries affect the records, so both rules now look at those alone.

| Rule | Why it is safe | Patch |
| --- | --- | --- |
| A snapshot keeps the records if its configuration equals the replica's committed one | Epoch and step only grow, so the skipped entries have no configuration. The same entries from the log would have revoked nothing | `token-snapshot`, which loses a write |
| An admitted replica requests records before its catch-up, if every answer of its admission has its own committed configuration | It knows every configuration that it would know after the catch-up. Its own token is still recorded only then | `token-reported-configurations` |

The [model](../models/freshness-token.cpp) has the second rule, and is safe in 2 million walks for each of seven cases: three and five replicas, with spare nodes, and with the arbiter.
It is safe without the condition too (`needs_reported_configuration=0`, two cases). The condition stays, because the model counts a replaced replica's old disk against the limit of damaged disks, and the fault model does not.

**A wrong guess.** The first attempt had only the first rule, and was reverted because its test still failed: that replica also starts without its token.

**Still open** if the snapshot skips a change of the configuration, such as C's own demotion. B can have moved during it, and have been admitted without C. C renews its records within about 100 ms of the installation, but only from replicas that run.
Each record could carry the configuration under which its peer gave it. That needs a stored field and a renewal during the transfer, and was not built. It would end the wait only between the installation and B's demotion, which is at most 9 s after B's failure.

**Cost.** None in messages or formats.

**Test.** `CatchUpTest.followerRestartsWithItsTokenBesideOneThatHasReceivedASnapshot` and `TokenCatchUpTest.snapshotThatSkipsNoConfigurationKeepsTheTokens`. `CatchUpTest.followerRestartsWithItsTokenBesideOneWhoseSnapshotSkipsItsDemotion` is expected to fail.
