# Idle polls of many job types saturated 64 partitions

**Found by** an independent model tester of the rule that a long poll's empty answer needs every slot's confirmation, with [a script](scripts/clients/many-job-types-fail-idle-polls.py). That rule caused it.

**Symptom.** With 500 job types on each of three nodes that shared 4 cores, all polls got `UNAVAILABLE`, and a creation took up to 9 s.

**Cause.** Each partition's answer made every subscription visit all partitions. So did each renewed registration, and overload makes registrations expire. A profile had 30% and 28% of the samples there.

**Fix.** A poll's evidence is checked only once the new evidence since its opening has as many slots as the cluster. The renewals of one flush share one update.

**Failed first.** Counting repeated evidence too: partitions repeat theirs at each demand, and the refusals lasted 30 to 45 s.

**Remains.** In three runs, the first 15 s on cold, saturated nodes had 4, 466 and 927 refusals, and the next 45 s none. Before the rule, those polls got an unconfirmed empty answer.

**Test.** `LongPollCostTest`. The shared update of renewals has no test of its own.
