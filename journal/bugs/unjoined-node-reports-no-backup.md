# A node that has not joined reports no backup and no history

**Found by** an independent test of 0.4.0.

**Symptom.** `backup status` printed `Schedule: none`, and `history status` `Level: off`, with exit code 0.

**Cause.** They printed the node's empty metadata. `standby status` did too.

**Fix.** They share the check of `upgrade status`, and warn if no control leader has answered.

**Cost.** None.

**Test.** `LocalStartTest.statusCommandsRefuseANodeThatHasNotJoined`.
