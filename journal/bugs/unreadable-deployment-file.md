# A bad sector in a deployment file stopped its node

**Found by** an independent model tester of the core, with [a script](scripts/core/unreadable-deployment-file-stops-node.py).

**Symptom.** The next use of the file, in a resize or a first creation, ended the node. Its restart quarantined the whole disk.

**Cause.** `MetadataFiles` treated only a wrong checksum as damage. The exception of a failed read reached the pool thread's handler.

**Fix.** A failed read counts as a wrong checksum, so the node fetches the file and rewrites it.

**Missed at first.** The removal of a deleted resource read the file without reporting its damage ([script](scripts/core/removal-leaves-unreadable-deployment-file.py)), as a tester of the fix found.
It now uses the same reader. If the source of the fetch has not applied that removal yet, the deleted content stays in this file.

**Unchanged.** A start that meets an unreadable metadata file still quarantines the disk, or refuses it if it holds an only replica.

**Test.** `MetadataCopyTest.fetchesADeploymentAgainThatIsDamagedWhileTheNodeRuns`, `ReclamationTest.removalReplacesAnUnreadableFile`.
