# `local start` refused a repeated `--set failed-node-lease=off`

- **Found by** an independent model tester.
- **Symptom.** The command that had created a cluster failed when repeated, with "has failed-node-lease '', not 'off'".
- **Cause.** The stored value was compared after parsing, which turns `off` into unset, and the given one before it.
- **Fix.** Both pass through `NodeConfig`.
- **Cost.** None.
- **Test.** `LocalStartTest.treatsOffAsAnUnsetFailedNodeLease`.
