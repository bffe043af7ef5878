# An inclusive join fired early, or not at all

**Found by** an independent model tester of BPMN.

**Symptom.** With an error handler that two branches share, the join fired while one branch was active, and then again. An incident at one join kept an independent one from firing.

**Cause.** A token was not awaited if it could also reach a flow that had a token. The reference interpreter had the same rule. After
activating one gateway, the scope relied on that gateway's end to look for the next.

**Fix.** A token that can reach a flow without a token is awaited. Without any exception, a join inside a loop would wait for every token
in that loop, and two joins for each other. So the old rule remains for paths that return to a loop's start from behind the join. The scope looks again after each activation.

The first version missed the return of an outer loop if the inner one exits before the join, which then never fired. An independent model tester of the engine found that
(`scripts/bpmn/inclusive-join-waits-for-outer-loop.py`). The search now continues from each loop's start, to the loops around it. The tester then showed two joins that waited for each other in a loop
with two entries, where the order of flows decides which edge counts as the return. A path into the join's own split, its immediate dominator, now counts as a repetition too.
A third tester found that a token at the split itself, a task with a boundary event, must still be awaited.

**Not fixed.** The third tester's random models with loops of several entries show two more faults, both also in 0.2.0, and each has an expected failure. With overlapping loops,
the join's own incoming flow can count as the return, and the join fires early. Never excluding that flow was not tried, because it may make joins wait for each other. And a loop into one
branch of an inner join makes two joins wait for each other, as the rule of BPMN 2.0 itself does.

**Cost.** A join can wait longer, as the model asks. A join inside a loop keeps two sets of elements per incoming flow.

**Test.** `InclusiveJoinTest`, and `RandomModelTest` with the corrected reference.
