# One order of steps, whatever the budget

## Problem

A transaction takes about 1,500 steps. The rest became one due task per element, ordered by element key, each with a fresh
budget. Three things followed:

- The order of steps depended on where a transaction ended, and with it every race on a variable.
- A scope completed only after its last terminated child was removed. Until then its event sub-processes and boundary events
  still fired: with 1,000 jobs a message started one after a terminate end event, with 10 it did not.
- Removing 10,000 jobs took 14 s. The children form a linked list, so each cost a cache miss and a repeat of the transaction,
  and every 80 of them waited for a tick. A query walked the same dead elements and timed out.

## Options

| Option | Result |
| --- | --- |
| Close the scope's waits at the terminate event | Fixes the reported case only. The next element's waits still open seconds late, and the order still varies |
| Keep removal in the queue, with priority | One order, but the instance is unusable for as long as the removal takes |
| A stored FIFO agenda per instance, and removal as garbage collection | Chosen |

An ended element moves to the front of its siblings, so "has a live child" reads only the last one. An instance's result is
published while its records still exist. Removal runs first, within half of the budget, because a following wait can take a
terminated one's subscription over only if that is detached by then.

Messages, timers and commands wait for the agenda, or a buffered message would overwrite the variables of the previous one's
unfinished steps. That cannot hold for a loop without a wait state, which a boundary event must be able to end. After 300,000
units of work without coming to rest, an instance takes input between its steps, and runs once per tick. This bound is the one
point at which the amount of work changes a result.

## Figures

Three local nodes on a shared 32-core machine under a load average of about 25, so the times are noisy. A terminate end event
beside 10,000 active elements:

| | Before | After, 5 runs |
| --- | --- | --- |
| From the completion until a query finds no instance | 14 s, with a 503 | 0.11 to 0.23 s |
| Until the last user task record is gone (2 runs) | | 0.41 and 0.43 s |

The first row is the gain of constant-time ending. The second combines two changes that were not timed apart: a miss now
prefetches the 128 neighbouring element keys, and a removal continues without waiting for a tick.

A directory that 0.1.0 left in the middle of a termination, an interruption and a cancellation of 20,000 jobs each, and of a
fan-out of 200,000 scripts, finished with the right variables.

## What the tiny budgets showed

With one step per transaction, 8 of the message tests failed: a loop closed its subscription between two transactions, and the
time at which a wait began was lost. The agenda now stores that time, and up to 16 detached subscriptions for a later step to take
over. Holding the closes alone was not enough: the instance went behind its competitors for the same key.

## The reference interpreter

BPMN leaves the order of concurrent steps open. A reference with the engine's order would copy its design, so `RandomModelTest`
explores every order, and keeps the states that agree with what the engine showed. Separately, the engines with work limits of
1, 7, 60 and 1,500 must show exactly the same.

Two campaigns, of 32,000 and 21,000 models with 271,000 commands in all, found no difference. In 3 % of the models a command had
more than 3,000 states, and the run ended there. The models have no timers, signals, cycles or keys in other slots.

Each of these defects was planted in the engine by itself. CI runs seeds 1 to 300.

| Defect | First failing seed |
| --- | --- |
| A parallel loop counts only started instances | 14 |
| An event sub-process skips its siblings | 22 |
| An interrupted scope still catches | 1 |
| A catch-all precedes a named code | 1 |
| A handler's activities are compensated | 55 |
| An event sub-process does not compensate its outer scope | 7 |
| Tokens at a join survive a termination | 137 |
| A terminate event ends nothing | 3 |
| An inclusive join ignores active elements | 31 |
| A dotted output extends the job's object | 2 |
| A dotted target hides the other properties | 9 |
| The output collection is hidden | 1 |
| Stored agenda entries are reversed | 3 |
| An ended child stays behind live ones | 86 |
| Unfinished removals are dropped | 3 |
| A stored agenda entry can be added again | 1,292, so not in CI |

Earlier generators let the first, second and fifth defect pass their 200 or 300 seeds. They made too few loops of scripts,
event sub-processes that throw, and sub-processes as handlers.
