# Ctrl-C during `local restart` stops the restarted nodes

**Found by** an independent test of 0.4.0.

**Symptom.** Two serving nodes shut down with the command.

**Cause.** They ran in the command's process group.

**Fix.** Each node starts through `setsid`.

**Cost.** `local` needs that program, which util-linux and BusyBox have.

**Test.** `LocalStartTest.startAfterAFailedOneSetsTheHistoryLevelInASessionOfItsOwn`.
