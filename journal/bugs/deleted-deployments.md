# Deleted deployments stayed on disk (contents fixed, ids open)

**Found by** an independent model tester of storage; it was a documented limit.

**Symptom.** 60 deployments and deletions of 3 MiB left 180 MiB of metadata and 440 MiB of state. The ids of deleted versions also stay on the heap, so deployment is finally refused.

**Cause.** A deletion keeps the definition for running instances, and nothing found out when the last one had ended.

## Fix for the contents

The control leader orders a scan of all slots (`DefinitionReclaimer`, `ReferenceScanner`). A first scan without a reference seals a resource, and a second one removes it.
Both steps are entries in the sequence of deployments. The removal deletes the partitions' records, and rewrites the control group's row and each node's file.

| Danger | Rule |
| --- | --- |
| An element moves between its instance's record and its own during a scan | One snapshot shows a whole slot |
| A pending start creates its instance in a slot that is already scanned | The second scan |
| A restored partition repeats a start that was carried out | A start of a sealed definition is only acknowledged |
| A slot moves | A move ends the scan and discards its result |
| A restored only replica brings back an instance, and then replays the removal | A partition removes only what its own log has scanned for. Otherwise it keeps the definitions, and sends them along with every later move |
| A new partition replays a deployment without contents | It skips that version; a deletion names the next latest one |
| Version 1 places idempotent creations | Its file and its control row keep their contents |
| A record cannot be decoded | The scan does not finish |

Rejected: a limit on deleted bytes refuses deployments for good; a count per slot costs a write per instance, and stored instances have none.

**Cost.** Scans read the whole state, at [growing intervals](definition-scan-cost.md). A start from another slot reads one more cached record.
Each seal and each removal is an entry that counts against the limit on ids. They are shared by the deletions since the previous scan; if every
deletion gets its own two, the limit is reached about a third sooner (calculated).

**Tests.** `ReclamationTest`, `ManyStartsTest.recordsReferToEveryDefinitionFromThePublicationOn` and `DeploymentTest.aDeletedDefinitionWithoutInstancesLeavesTheDisk`.
They fail if the scan ignores spilled elements, deferred starts or outbox entries, or if a move omits the retained definitions.
No test restores a partition between the two scans. `scripts/operator/deleted-definitions-under-faults.py` runs real processes: its 20 versions of 2 MiB left 2 MiB of metadata.
Its state fell from 80 to 28 MiB; that the rest awaits a compaction is not confirmed. The tester's script passes, with 3 MiB of metadata.

## The ids (open)

**Attempt.** Cycles of deployment, deletion, seal and removal of one small process ran against the registry and one list of summaries. Version 55,578 was refused at 77 MiB of heap, so the limit of 96 MiB is no overestimate.
Without the limit, 400,000 cycles took 549 MiB, in 1.6 million entries. So a deletion cannot simply release its share: that replaces a refusal by an `OutOfMemoryError` on every node and at every start.

The heap could drop the summaries of removed versions. That alone would still grow without bound: each entry is a file that every start reads,
and that every new node and partition replays. The sequence needs a checkpoint. Partitions, slots and nodes store their positions in it, and a restored one can be at any position,
so each would need a second way to install definitions. That was judged riskier than the limit, and is not built.
`DeploymentRegistryTest.deletedVersionsCountAgainstNoLimitOnIds` is expected to fail.
