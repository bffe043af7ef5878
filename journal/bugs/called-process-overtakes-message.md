# A called process took a newer message before its caller's boundary event took an older one

**Found by** an independent test of 0.4.0.

**Symptom.** With a key in another slot, all of 80 cancelled shipments were invoiced. With the main key or an embedded sub-process, none was.

**Cause.** `SiblingBacklogs` compared the buffered messages of one process id and one process instance.

**Fix.** It compares those of all process ids of a root instance. A key has one record of heads, into which the records per process id move. Two processes without a called instance never yield to each other.
A name and key with more than 16 process ids keeps its groups in pages, which the first fix did not search for other processes, because that is quadratic.
Now only a called instance with a buffered message reads them all, and stores the heads, where its callers find them.

**Cost.** One more read per open or close of a key with more than 6 names.

**Test.** `CompetingCallTest.callerAndCalledInstanceTakeTheOlderMessageFirst` and `KeyOrderLimitTest.callerTakesTheOlderMessageBesideManyOtherProcessIds`.
