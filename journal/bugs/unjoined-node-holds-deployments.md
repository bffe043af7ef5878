# A node that had not joined reported an unknown outcome for deployments

**Found by** an independent tester of client histories (`scripts/history/unjoined-node-holds-deployments.py`).

**Symptom.** Before `node add`, a deployment or a deletion got 504, "the outcome is unknown", after 9.5 s.

**Cause.** `CallClient` sends nothing until a control leader has given it a challenge, but treated every timeout alike.

**Fix.** A call that was never sent ends with `UNAVAILABLE`.

**Cost.** None. The call still waits for its timeout, because it succeeds if the node joins or the cluster forms meanwhile.

**Test.** `CallClientTest` and `DeployerTest`.
