# An inclusive join fired early, or not at all

**Found by** an independent model tester of BPMN.

**Symptom.** With an error handler that two branches share, the join fired while one branch was active, and then again. An incident at one join kept an independent one from firing.

**Cause.** A token was not awaited if it could also reach a flow that had a token. The reference interpreter had the same rule. After
activating one gateway, the scope relied on that gateway's end to look for the next.

**Fix.** A token that can reach a flow without a token is awaited, and the scope looks again after each activation. Without any exception, a join inside a loop would wait
for every token in that loop. So a path does not count if it returns from behind the join to one of the join's dominators. Dominators do not depend on the order of flows.

A loop into one branch passes no dominator, so joins can still wait for each other, as they do by the rule of BPMN 2.0. `JoinWaitGraph` finds such a cycle once no active element
can end it, and fires the join that the others postdominate, or else the one that dominates their missing flows, or else the lowest id.

An independent model tester found that this rule alone broke a model that 0.2.0 ran: with a rework loop into its branches, a join waited for an unrelated parallel branch. So a path
also ends at a later join that needs this join's token. And the exception of BPMN 2.0 applies to a token that arrives only through an element behind the join that returns into several branches.

Three earlier versions took a loop's return from a depth-first search. Independent model testers broke each one; their scripts are `scripts/bpmn/inclusive-join-*.py`.

| Option | Outcome |
| --- | --- |
| The back edges behind the join | Missed the return of an outer loop if the inner one exits before the join, which then never fired |
| Also those of the loops around them | In a loop with two entries, the order of flows decides which edge is the back edge, and two joins waited for each other |
| Also the paths into the join's immediate dominator | With overlapping loops, the join's own incoming flow could be the back edge, and the join fired early |
| A return is an edge whose target dominates its source | Not built. A loop with two entries has no such edge |
| The rule of BPMN 2.0, section 13.3.2 | It is the original fault: it ignores a branch that shares an error handler with a finished one |
| The exception for tokens that the join's immediate dominator does not reach | The loop into the branches makes the outer fork that dominator |
| The exception whenever a loop enters the missing branch | 9 of the 1,000 random models with four jumps failed |
| One static order of all joins, and no wait for a later one | Not built. A wrong guess fires a join while its branch is active. At a deadlock, a wrong guess replaces only a hang |

**What remains.** If jumps enter and leave a cycle on both sides of two joins, the graph is symmetric in them, and only conditions that have not been evaluated say which is
the inner one. The id decides, so the outer join can fire first, and then again. Of 1,000 random models each with 0, 1, 2 and 4 jumps between arbitrary elements,
six ran a task early or did not end, all with four jumps. Seeds 665 and 905 are such deadlocks. Seeds 205, 228, 444 and 595 are the price of the exception, which was kept because the
rework model is the likelier one. Seeds 905 and 205 are expected failures.

**Cost.** A join can wait longer, as the model asks: with a loop into one of its branches, also for the tokens that could take that loop. A gateway keeps one set of elements per incoming flow, and three more.

**Test.** `InclusiveJoinTest`, `RandomModelTest` with the corrected reference, and `RandomJoinTest`, whose reference counts the tokens of each split and searches no paths.
