# A replaced primary still answered searches

Found by an independent test of `--fencing lease` on real processes.

**Symptom.** After the promotion, the old primary answered index searches with its stale state, and `/v2/status` with 204. A dashboard or a load balancer that was left on it saw no error.

**Cause.** The fence and the lease stopped only the partitions. Those two calls reach none.

**Fix.** The lease belongs to the node instead of to each event loop, and the gateway refuses both calls without it or after a fence. `StandbyTest` and `StandbyCommandsTest` check them.
