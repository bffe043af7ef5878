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

## The search for one rule

Six of 1,000 random models with four jumps still ran a task early or did not end. A separate token game, which shared no code with the engine, reproduced exactly those six
with the engine's rule. It then ran other rules on 10,000 models of `JoinModel` per column. The figures count the runs with an early task, a hang or a token left over.

| Rule | 1 jump | 2 jumps | 4 jumps | Why it was not chosen |
| --- | --- | --- | --- | --- |
| BPMN 2.0, as in 0.2.0 | 363 | 686 | 1,147 | It also fails all six |
| Wait for every token that can reach an empty flow | 399 | 653 | 1,104 | It never fires early, but hangs |
| The same, and one join of a deadlock fires | 0 | 0 | 18 | In an ordinary loop, a join waits for every parallel branch |
| A path ends at a loop's return, and at a join that is nearer to the end | 0 | 4 | 27 | It needs no wait graph, but a wrong order fires a join while its branch is active |
| **The rule above** | 0 | 1 | 51 | Chosen, and refined below |
| The same, and a deadlock first fires a join that BPMN 2.0 enables | 0 | 6 | 61 | Worse |
| The same without the exception of BPMN 2.0 | 0 | 0 | 14 | The rework model with a bypass waits for its unrelated branch, which 0.2.0 did not |
| The exception only for a token that must pass a later join | 0 | 0 | 19 | Committed as 2b8d6d3d and reverted: a rework model that 0.2.0 ran hangs |

In seeds 205, 228, 444 and 595, a jump from behind the join makes a task of the join's own branch look like part of a rework loop. The last rule fixed them, on the wrong guess that a later join merges
every unrelated branch. An independent model tester showed one that just ends: an optional amendment behind the join, which can return to either branch
([script](scripts/bpmn/inclusive-join-awaits-token-behind-it.py)). Keeping the exception also for the elements that the join dominates was not built, since a bypass around the join would bring the hang back.
A hang in a plain model is worse than failures that BPMN 2.0 shares.

Six other ways to order the joins of a deadlock, by distances in the graph, changed the count by at most five, and none was kept.

## A branch, or a loop behind the join

That rule applied the exception to each element of a loop that reaches several flows of the join, and also an end without it. An exit was the wrong criterion, as an independent model tester showed in both directions.
An amendment without an exit [hung the join](scripts/bpmn/inclusive-join-awaits-returning-token.py), which 0.2.0 fired. A branch's own task with an exit [was not awaited](scripts/bpmn/inclusive-join-ignores-task-with-exit.py).

Such an element is now on a branch if a split of the join reaches it without passing the join or a fork behind it, and if it either dominates a flow of the join or has no exit.
The figures count the engine's failures on seeds 1 to 3,000.

| Rule | 2 jumps | 3 jumps | 4 jumps | Why it was not chosen |
| --- | --- | --- | --- | --- |
| The exit decides | 1 | 2 | 15 | The two faults above |
| The exception for what the join dominates, and for later joins | not run | not run | 3 of 2,000 | By reading, a bypass around the join brings the hang back, even if the amendment has an exit |
| The exception for what the join dominates, and for what has an exit and dominates no flow | not run | 0 | 3 of 2,000 | By reading, the hang remains with a bypass |
| A search from the splits. A fork in the loop is a split if it dominates several flows | 1 | 3 | 11 | A jump into a branch hides its split, so seeds such as 197 and 744 began to fail |
| It is also one if the join postdominates it and does not dominate it | 0 | 0 | 7 | If the split can skip the join, the amendment hangs it, in one variant for the first time |
| **The search also ends at the other forks in the loop** | 0 | 2 | 11 | Chosen. Each of these seeds failed before |

With no jump or one, neither the first nor the last rule fails a seed.

## What always follows the join

An independent model tester found that the rule of splits [ended a branch at its own fork](scripts/bpmn/inclusive-join-ignores-task-behind-fork.py) if that fork had an exit. An optional task with an exit was still not awaited either.
Both earlier rules asked whether an element can end, or follows a fork. Elements on both sides of a join do that.

The rule now asks where the element lies. What only the join leads to is behind it. So are the steps that always follow it, since a bypass leads there. In the graph without those steps, most loops have vanished,
and dominators show the branches: an element is within one if it shares a dominator with only some of the join's flows, and cannot return to the start of another branch. An exit decides only for the other elements.
If the join leads back into a branch unconditionally, what follows it says nothing, except for a fork that can return to another branch.

A separate token game compared about 280 combinations of criteria. Its generator knows which flows return, and its runs take them, and also exits, errors and bypasses. A join is *early* if a token can still reach an empty flow without a return,
and *late* if there is none and BPMN 2.0 fires it. The figures count the models of 20,000 with an early / a late join. Most late ones are the documented wait for a loop into one branch.

| Rule | One loop | Two loops | Also a jump |
| --- | --- | --- | --- |
| The exit decides (84bc9925) | 636 / 55 | 1,252 / 749 | 1,822 / 846 |
| The rule of splits (d85a6a50) | 306 / 53 | 671 / 201 | 802 / 311 |
| Only the dominators, and no exit | 48 / 53 | 191 / 181 | 237 / 322 |
| The chosen rule without the test for a return to another branch | 47 / 53 | 166 / 182 | 188 / 320 |
| **Chosen** | 46 / 53 | 165 / 182 | 267 / 285 |
| Of those, with a state that one of the first two rules decided correctly | 0 / 0 | 2 / 5 | 6 / 52 |

Without the test for a return, the last figure was 87: a branch that jumps to an optional review behind the join made the join wait for that review.

| Other option | Outcome |
| --- | --- |
| Continue a branch at a fork that dominates a flow | It removed half of the early joins with one loop. By reading, an amendment that returns directly to the join hangs it |
| Paths through boundary events make no element shared | More early joins than 84bc9925, where a gateway leads to the handler |
| Only what the join dominates is behind it | Four times as many late joins, because of bypasses |
| Each token records the joins that it has passed | Not built. A token that took a bypass has passed none, and one in a rework has passed all. Stored instances would need the static rule anyway |

On seeds 1 to 3,000 of `JoinModel`, the engine now fails none with up to three jumps, and five with four: 665, 905, 1809, 2135 and 2584. Each failed before. Nothing of the rule is stored, so a waiting join follows it from its scope's next step.

## Two public bounds, and no guess

Until 0.3.0, one join of a deadlock fired: the one that the others postdominate, or else the one that dominates their missing flows, or else the lowest id. No rule can be right there.
Take two symmetric joins behind one fork, each followed by a task that may continue to the other join. Only the tasks' results say which join had to fire first, and BPMN 2.0 fires neither.
A model tester compared these rules on 300 seeds of `JoinModel`:

| Rule | No jumps | Two jumps | New failures among the 32 cases of `InclusiveJoinTest` |
| --- | --- | --- | --- |
| The rule above, with its tie-breakers | 0 | 0 | 0 |
| BPMN 2.0 exactly | 0 | 14 early, 14 stuck | 11 |
| Camunda's text, counting tokens at other joins | 5 stuck | 24 stuck | 23 |
| **Wait if the rule above or BPMN 2.0 waits; no tie-break** | 0 | 14 stuck, none early | 3, all deadlocks |

The last rule never fires where BPMN waits, and never waits where Camunda's text fires, so a public rule permits each decision. A stuck join is now an incident, and resolving it fires that join.

| Design question | Answer |
| --- | --- |
| What owns the incident? | An element of the gateway in the state `ACTIVE`. The scope could own only one incident, which would also suspend its other joins |
| Does that element take the tokens? | No. They stay with the scope, so a token that still arrives fires the join normally |
| What about the other joins' incidents? | They end in the same step if the firing ends their deadlock. A script that resolves all incidents would otherwise fire both joins, and run a task twice |
| Raise it only when the scope has no active element? | Rejected: an unrelated branch can wait for days, or for the very task behind the join |
| Parallel joins in the cycle | One awaits every waiting inclusive join that leads to its empty flows. Before, only the join under test counted, so a cycle through two inclusive joins and a parallel one went unseen |

Seeds 1 to 5,000 of `JoinModel`, resolving the inner join of each deadlock. "Earlier" is by the count of each split's tokens, which knows that no jump is taken:

| Jumps | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| Models with an incident | 0 | 67 | 154 | 207 | 304 |
| Outside the bounds, or stuck without an incident | 0 | 0 | 0 | 0 | 0 |
| Earlier than the count, where BPMN 2.0 fires too | 0 | 0 | 0 | 0 | 4 |

`JoinBounds` is the new oracle: a token game that keeps every marking which the two rules allow. It needs no count, so its runs can also take the jumps and resolve any incident.
That found a fault which 200 seeds and the count had both missed (seed 205 with two jumps, and 775 with four). With two tokens on one flow, a join fired for the second while the first was still inside
the gateway's own element, from where no path leads to the join. Firing takes several steps here and one in BPMN, so a join now waits until every firing gateway of its scope has passed its tokens on.
Then 3,000 seeds each with one, two and four jumps passed.

**Cost.** A join can wait longer, as the model asks: with a loop into one of its branches, also for the tokens that could take that loop. A gateway keeps up to two sets of elements per incoming flow, and two more.

**Test.** `InclusiveJoinTest`, `RandomModelTest` with the corrected reference, and `RandomJoinTest`, with both bounds and a reference that counts the tokens of each split.
It also repeats its models with sub-processes, multi-instances and link events. `RandomReworkTest` takes rework loops, bypasses, exits and shared handlers, and passed 3,000 seeds.
