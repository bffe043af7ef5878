# A returning leader made a planned stop end before a demotion

- **Found by** an independent model tester of the core, with `scripts/core/returning-leader-restarts-demotion-timeout.py`.
- **Symptom.** In a rolling restart, C failed after A had restarted. B's stop waited for C's demotion in vain, and after B's restart the group served nothing.
- **Cause.** The leadership returned to the preferred leader A meanwhile, and each leader counts the 9 s before a demotion from the start of its term.
- **Fix.** The leadership does not return while a demotion is pending.
- **Rejected.** Passing the count to the successor: it would demote a voter that only its predecessor could not reach.
- **Cost.** Beside a failed voter, the preferred leader returns up to 9 s later.
- **Limit.** An election, or a transfer away from a stalled or degraded leader, still restarts the count.
- **Test.** `RecoveryCommandTest.preferredLeaderDoesNotReturnWhileAPlannedStopAwaitsADemotion`.
