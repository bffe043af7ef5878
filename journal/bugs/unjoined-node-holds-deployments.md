# A node that had not joined reported an unknown outcome for deployments

**Found by** an independent tester of client histories (`scripts/history/unjoined-node-holds-deployments.py`).

**Symptom.** Before `node add`, a deployment or a deletion got 504, "the outcome is unknown", after 9.5 s.

**Cause.** `CallClient` sends nothing until a control leader has given it a challenge, but treated every timeout alike.

**Fix.** A call that was never sent ends with `UNAVAILABLE`. That alone still held it until its deadline, when a client has no time left to try another node.
`ClientServer` therefore applies the rule of all other calls, `RequestRouter.isJoinOverdue`: without a slot map 5 s after its start, a node refuses the call before it submits it.

**Cost.** If a cluster takes over 5 s to form, the client must repeat a deployment that would have waited for it. A deployment is still validated first.
Like any other call, one that arrives in the first 5 s waits until the node joins or its deadline passes.

**Test.** `UnjoinedNodeTest`, `CallClientTest` and `DeployerTest`.
