# A completely full disk ends the node (open)

**Found by** the tests of a full disk in an earlier release.

**Symptom.** Another program takes all free space. The node exits with code 70 at its next write that needs space, and starts again once there is some.

**Cause.** Every failed write of the log, a table or the metadata stops the node.

**Not fixed.** These options were considered, and none was built:

| Option | Why not |
| --- | --- |
| A reserve file that the node deletes | The program that fills the disk takes that space too |
| Repeat a write until there is space | The node becomes one with a stalled disk, which its peers handle worse than a dead one: a demoted replica does not take over from it. A failed sync cannot be repeated at all |
| Close the storage and open it again in the process | It is the restart that the service manager already does |
| Refuse all calls, as on [an exhausted disk](overwrites-fill-a-refusing-disk.md) | The node writes without them. One with default settings and no client exited after 0.8 s, when it saved the metadata |

**Test.** `FullDiskTest.nodeOutlastsAnotherProgramThatFillsItsDisk` is expected to fail.
