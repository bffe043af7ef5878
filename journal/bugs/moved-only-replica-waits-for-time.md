# The drain of a partition's only replica could wait for a confirmation of the time

**Found by** the set-up of a regression script on an overloaded machine: `node drain --wait` did not end in 90 s. Eleven further runs on real processes passed, and that run left no status, so the match is inferred from the symptom.

**Symptom.** In the simulator, without a time service and with slow nodes, 15 of 300 drains never ended. The new replica led, but started no engine, and so never reported the change. With synchronized clocks, none of 150 failed.

**Cause.** The old leader stored the replicas' uptime offsets every 500 ms, and a joint configuration can be shorter. If the successor dropped the old replica before its engine started, no remaining machine had an offset.

**Fix.** The leader stores the offsets as soon as the replicas change, at the latest when the joint configuration commits. Then none of the 300 failed.

**Wrong guess.** Storing them at the start of the transfer changed nothing: the pipeline proposes nothing during a transfer.

**Test.** `OnlyReplicaMoveTest`; the patch `new-replica-uptime`.
