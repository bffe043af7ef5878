# The console showed old answers and false health

**Found by** an independent model tester, in Chromium.

**Symptom.** In an outage: a dead control leader, an amber "Degraded", replicas "catching up", no refusals and no resize. "Healthy" for 11 s on a paused node, and a
slope across the pause. An earlier lookup's answer under a new key. Variables, elements and incidents of called instances that were missing without a note.

**Cause.** The page showed recorded or earlier values as current ones, and the responses did not say what they omitted.

**Fix.** The status document says whether the recorded control leader runs, names a missing quorum, and keeps a recorded resize. The page marks a status
older than 4 s, and draws nothing across that interval. A lookup clears its result first, has a time, and reads each match on its own. An instance's view has
`omitsVariables` and `mayOmitElements`. The lists ask for one more record than they show.

**Rejected.** A shorter request timeout, which would leave a slow node without any status. A null `control.leader`, because the audit checks that field as the record.

**Cost.** None.

**Test.** `ConsoleTest` and `OperatorCommandsTest.namesAnOutageThatContinueWithoutCannotEnd`. The test edits responses in the browser for a recovering node, a leader change in a pause and a latency of 10 s.
