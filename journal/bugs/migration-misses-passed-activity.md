# A new compensation handler missed an earlier completion

**Found by** the author of the rule that accepts an activity ahead of a token. An independent test showed it behind a non-interrupting event.

**Cause.** A token's position implies the past only if no other token can reach the activity, and no repair has displaced one.

**Fix.** The migration is also refused if branches of a fork merge before the activity without a join, or a non-interrupting event leads to it. From level 5, a migration and an activation mark
an instance that does not record all completions, and a marked one gets no new handler. `--restart` still migrates without the earlier completions.

**Open.** A repair below level 5 leaves no trace, so that case has the state of an instance that was never modified.

**Tests.** `MigrationTest.activityThatAnotherTokenHasPassedIsCompensatedOrRefused`, `activityBehindAJoinGetsAHandler` and `UnrecordedCompensationTest`.
