# The setting `replicas` stopped a member of an existing cluster

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With `replicas: 3` and two nodes in `members`, a member exited at its start, although the setting applies only to a new cluster.
- **Cause.** The setting was compared with `members` before the data directory was read.
- **Fix.** Only an initial member without metadata compares them.
- **Cost.** A new cluster reports the mistake after it has opened its directory.
- **Test.** `BootstrapTest.memberRestartsWithFewerSeedsThanReplicas`.
