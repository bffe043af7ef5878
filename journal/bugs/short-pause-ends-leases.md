# `failed-node-lease` ended leases after half of its time

**Found by** an independent model tester of BPMN.

**Symptom.** With a limit of 10 s, a node that was paused for 6 s lost all its leases.

**Cause.** After half of the limit, the leader stores shortened deadlines, so that a change of leader does not restart the wait. Nothing undid that. The silence also included the idle time before the pause.

**Fix.** A shortened lease keeps its gateway and its original deadline. The leader restores it when the gateway answers, and checks again when the shortened deadline is due.
The silence counts from the first unanswered ping. An offer names the original deadline, by which the gateway recognizes a lease that it has delivered.

**Cost.** With the setting, an idle gateway is pinged 20 times per limit instead of 4, and leases end up to a twentieth of the limit later.

**Test.** `JobDispatchTest.switchKeepsTheLeaseOfAGatewayThatAnswersWithinTheLimit`.
