# The rewrite after an upgrade filled the disk

**Found by** an independent model tester of upgrades: `scripts/operator/upgrade-multiplies-state-size.py`.

**Symptom.** With 1.1 KB of similar JSON per instance, the tables of an idle node grew from 41 to 149 MB after the upgrade from 0.2.0.
On a disk with 80% of the state to spare, the node then refused creations. The changelog had announced 40%.

**Cause.** That figure came from `shipment`, whose variables gain little from a dictionary. And `DictionaryRemover` stopped only at the free space at which clients are refused too.

**Fix.** It pauses while the free space is below the partition's state plus twice `min-free-disk`, or while any replica's disk is nearly full. The upgrade steps give both figures.
A quarter of the disk as the limit was rejected, since a small cluster on a large, shared disk would never finish.

**Cost.** The growth itself remains, as the price of [deleting the dictionaries](dictionary-keeps-variables.md). On a small disk they stay.

**Test.** `DictionaryRemoverTest.rewritePausesWhileACopyOfTheStateWouldNotFit`.

## A follower's disk

**Found by** an independent model tester of that fix: `scripts/operator/upgrade-fills-follower-disk.py`.

**Symptom.** The rewrite took a follower with less space than its leader to `min-free-disk`, and the idle cluster refused creations.

**Cause.** The leader knew only whether a follower's disk was already nearly full.

**Fix.** Each node adds its space for rewrites to the announcement that it sends every 750 ms, and the leader takes the least among the partition's replicas.
An unreachable node counts as having none, since it would store the rewritten records on its return. The earlier guess that the metadata must change was wrong.

**Cost.** One more field in `NodeStatus`. The dictionaries stay while a replica's node is down.

**Test.** `DictionaryRemovalTest`, in the simulation.
