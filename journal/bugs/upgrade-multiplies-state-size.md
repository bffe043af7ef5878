# The rewrite after an upgrade filled the disk

**Found by** an independent model tester of upgrades: `scripts/operator/upgrade-multiplies-state-size.py`.

**Symptom.** With 1.1 KB of similar JSON per instance, the tables of an idle node grew from 41 to 149 MB after the upgrade from 0.2.0.
On a disk with 80% of the state to spare, the node then refused creations. The changelog had announced 40%.

**Cause.** That figure came from `shipment`, whose variables gain little from a dictionary. And `DictionaryRemover` stopped only at the free space at which clients are refused too.

**Fix.** It pauses while the leader's free space is below the partition's state plus twice `min-free-disk`, or while any replica's disk is nearly full. The upgrade steps give both figures.
A quarter of the disk as the limit was rejected, since a small cluster on a large, shared disk would never finish.

**Cost.** The growth itself remains, as the price of [deleting the dictionaries](dictionary-keeps-variables.md). On a small disk they stay.
A leader does not know its followers' free space, so a follower with a much smaller disk can still reach `min-free-disk`.

**Test.** `DictionaryRemoverTest.rewritePausesWhileACopyOfTheStateWouldNotFit`.

**Open.** An independent model tester of this fix showed the follower's case: `scripts/operator/upgrade-fills-follower-disk.py`. A fix needs each node's free space in the metadata, and was not tried.
