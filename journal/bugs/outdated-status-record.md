# `status` confirmed an outdated leader record

- **Found by** the project's own audit, and reduced by an independent model tester of Raft.
- **Symptom.** After an isolation, a restart or a restore, `/status` showed an old leader record without saying that the control group had not answered.
- **Cause.** `StatusCollector` copied the metadata when the call arrived, and added the control group's answer up to 500 ms later. The answer
  confirms the node's copy at its own arrival, not an earlier one. The audit judged only the control leader's answers, so it counted these as "older copies".
- **Fix.** The copy is read when the collection ends, and members that it adds are queried too. An unconfirmed status says that its record may be outdated.
  The audit judges every confirmed answer of every node.
- **Cost.** None.
- **Test.** `StatusRecordTest`, `HistoryCheckerTest.reportsRecordThatGoesBackInAnyConfirmedAnswer`.
