# Deleted deployments stay on disk (open)

**Found by** an independent model tester of storage; it was a documented limit.

**Symptom.** 60 deployments and deletions of 3 MiB left 180 MiB of metadata and 440 MiB of state. The ids of deleted versions also stay on the heap, so deployment is refused after about 100,000 versions.

**Cause.** A deletion keeps the definition for running instances, and nothing finds out when the last one has ended.

**Not fixed.** These designs were considered, and none was built:

| Design | Why not |
| --- | --- |
| A limit that counts deleted resources | It refuses deployments for good, sooner than a full disk would, and breaks the documented way to free the 1 GiB limit |
| A count of instances per slot and definition | Stored instances have none, so it needs the scan below as well |
| A scan of all instances, called instances and pending starts | It must stay valid across slot moves, and a restored replica can bring an instance back. New partitions replay all deployments, and version 1 places idempotent creations even after its deletion. An error strands running instances |
| Freeing only definitions that never had an instance | It would pass the tester's script, and help no real cluster |

**Tests**, both expected to fail: `DeploymentTest.aDeletedDefinitionWithoutInstancesLeavesTheDisk` and `DeploymentRegistryTest.deletedVersionsCountAgainstNoLimitOnIds`.
