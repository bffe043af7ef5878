# Evaluating decisions

## Problem

58 of 392 public Camunda 8 files need DMN. dmn-scala gives the results that those users expect, but `DmnEngine` has no limit on cost, reads the system
clock, and takes 8 ms and 13 MB for a table of 1,000 rules. A decision must run under the rules of an expression: counted cost, the caller's time, and another thread once it proves costly.

## Options

| Option | Outcome |
| --- | --- |
| `DmnEngine` with a timeout | Not built. A result would depend on load, and a Scala loop cannot be interrupted |
| Own parser and evaluator | Not built. It would have to copy each quirk: `PRIORITY` sorts positions as strings, `COLLECT` without a match is `null`, and a single default output of a compound table is not wrapped |
| The library's parser and evaluators, connected by us | Chosen. Each evaluator takes its dependencies as functions, so FEEL runs in `FeelSession` on the metered interpreter |
| The same, and we select a table's matching rules | Chosen. The library appends each rule's outcome to a linked list by copying it. It still computes the outputs and the hit policy |

`DecisionBenchmark`: three inputs, `UNIQUE`, a random rule per call, each result checked. CPU time of three alternating rounds on a shared AMD EPYC machine with a load average of about 25:

| Rules | Tierflow, us | KB allocated | `DmnEngine`, us | KB allocated | Compilation, ms |
| --- | --- | --- | --- | --- | --- |
| 10 | 11, 8, 9 | 20 | 31, 31, 27 | 46 | |
| 100 | 21, 28, 26 | 67 | 150, 209, 218 | 325 | 46 |
| 1,000 | 586, 488, 476 | 1,141 | 5,311, 6,777, 6,696 | 13,783 | 262 |
| 10,000 | 3,539, 4,087, 3,729 | 6,252 | 734,281, 601,489, 581,746 | 1,217,587 | 958 |

The two changes were not timed apart. The library's growth shows the copying: 10 times the rules take 100 times as long. 1,000 rules just exceed the trial's 40,000 units, so that row contains the table almost twice.
In a node, one pass over those rules took 1.7 ms of CPU, not 0.25 ms. The node's JIT options and its other expressions are the likely causes, which was not examined.
Most cells are constants, so an index over the first column is the obvious next step if tables of this size run per message.

`DecisionAgreementTest` compares results, failures, the order of decisions and the matched rules with an unmodified `DmnEngine`, for random tables of every hit policy, random graphs and each boxed expression.

## What the library needed

| Finding | Rule |
| --- | --- |
| Its XML parser compiles six schemas per document, and permits external ones (read) | Our parser builds the DOM. A method handle passes it to the private `parseModel` |
| Its check for cycles visits every path, which is exponential in a graph of diamonds (read) | `RequirementCheck` first counts the paths with a memo: at most 100,000, and 100 levels |
| A decision's requirements are a lazy view of the DOM, which is not thread-safe and large (read) | They are copied after parsing |
| Its failures name no element | An invalid text gets a substitute, and `LogicCheck` reports it with its rule and column |
| Its messages quote values | They are cut at the quotation, and the matching rules are added |
| It trims each text, and reads an empty attribute as null | The first was found by a test of messages. Unnoticed, the variables of a padded expression would not have been loaded, and would have been `null`. The second was [a bug](bugs/empty-decision-name.md) |

## Checking the meter

The budget should end any evaluation after about 50 ms. The guess was that charging each expression, each list that the library builds and each path through knowledge models was enough. 22 hostile models showed otherwise:

| Model | Before, ms | Cause | After, ms |
| --- | --- | --- | --- |
| A function with 3,000 parameters, called in a loop | 36,184 | The quadratic list, once per call | 32, at the new limit of 100 parameters |
| A `typeRef` of 1 MB | 21,060 | A regular expression runs over it per call | 50, at the new limit of 256 characters |
| An object with 5,000 entries as the input of 9,000 rules that name objects | 9,671 | [The input of a unary test was not charged](bugs/unary-test-cost.md) | 56 |
| The same against numbers | 2,948 | The same; each mismatch prints the object | 91 |
| 200 matches under `ANY`, each with that object | 523 | The failure prints all of them | 34 |
| The other models | At most 57, or 356 and 861 from the causes above | | At most 50 |

The estimate of a graph's heap was 1.2 to 2 times the measured heap for the tables among them.

## Calls of clients

Cheap evaluations and costly ones have separate pools. 32 callers kept the costly pool busy with loops of 70 ms, on three nodes that shared three busy cores with the client. Median / p99 in ms, three alternating rounds:

| Call | Idle | Beside the loops |
| --- | --- | --- |
| A publication | 2.2 / 31, 1.6 / 15, 1.4 / 22 | 2.5 / 22, 1.8 / 18, 1.3 / 11 |
| A trivial decision | 1.0 / 8, 1.0 / 11, 0.8 / 10 | 1.2 / 13, 0.8 / 6, 0.8 / 3 |
| 1,000 rules, first version: one queue, and a second trial in it | 6.4 / 11, 7.2 / 13, 7.1 / 11 | 1,896, 2,328, 2,264 (5 calls each) |
| 1,000 rules, with decisions taking turns and no second trial | 5.2 / 16, 4.7 / 7, 4.7 / 7 | 123 / 220, 151 / 170, 147 / 170 |

## For business rule tasks

`Decision.evaluateJson(lookup, nowMillis)` behaves like `Expression.evaluateJson`: it reads its variables first, charges the lookup, and detaches through it. Its exception names the failed decision and suits an incident.
The `Decision` is the key of the detached evaluation, so a parked step must pin its `CompiledDecisions`. [Resources](forms-and-decisions-as-resources.md) says how a partition finds the version.
