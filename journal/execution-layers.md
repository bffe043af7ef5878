# Ending the `Execution` cycle

**Problem.** 41 classes of `engine.execution` formed one cycle, and 27 of `engine.state` another (`jdeps`, nested classes folded). Each had a reference to `Execution` or `WorkflowState`, and so to every other.
Nothing told a reader whether a helper could run a step or correlate a message, which decides whether it is safe in the last phases of a transaction.

Two recursions are real. A step starts and ends other elements. And a delivery runs steps, which open subscriptions, which deliver.

| Option | Largest cycle | Why not |
| --- | --- | --- |
| Constructor arguments for every collaborator | Small | The two recursions need setters or suppliers, about 60 of them, and each transaction would allocate all parts. Not built |
| One holder object per layer, each with a reference to the one below | 13 | Two more objects per transaction, and every call site changes. Not built |
| **One interface per layer, which `Execution` implements** | **13** | Chosen. Each interface has one implementation, so the JIT compiler binds its calls |

The layers are `TransactionContext` (cycle of 4), `FlowContext` (13) and `MessageContext` (12). The steps reach the message layer through `EventSubscriptions`, `InputBarrier` and one method. The records depend on `SlotRecords`, which leaves cycles of 9 and 8.

Changing the types alone would have left one cycle. Three classes had two jobs each, one at the bottom and one at the top:

- `DueTasks` scheduled entries, ran them, and searched for overdue timers. It is now `DueTasks`, `DueTaskRunner` and `OverdueTimers`.
- `Signals` sent and received. `SignalSender` sends.
- `Execution` was the context and also started later transactions. `TransactionExecutor` does that, and a part asks its own layer for an `ActionExecutor`.

A class within a layer still reaches its peers through that layer's context, not through constructor arguments. `ModuleDependencyTest` fails on a cycle of more than 15 classes.

## The classes that delay an input or an answer

They were 15 in release 0.3.0, and are 14: `SubscriptionBarrier`, `HeldInputs`, `HeldAnswers`, `HeldCalls`, `HeldJob`, `PendingStarts`, `PendingSignals`, `PendingCorrelations`, `StartLockTransitions`, `UnconfirmedConsumers`,
`RequestGate`, `PublicationGate`, `SignalBarrier` and `TimerProgress`. Neither count has the classes that order the matching within a channel, to which this release adds `ParallelDeliveries`.

`ResultWaiters` is gone. I first rejected that merge, because 200,000 waits of any duration would exhaust the bound of the held publications. A second instance of `HeldAnswers` with its own bound avoids that.
It also removed a protocol: the leader did not count such a call as held, so it answered each query of the gateway with "unknown", and the gateway sent the call again for a timeout that the request carried.
A wait now costs one transaction a minute. In exchange, one whose client has gone stays for up to a minute, and each that lasts over 30 ms costs a notice.

Two merges would lower the count and remove no rule, and were not made: `PublicationGate` into `RequestGate`, and `PendingSignals` with `PendingCorrelations`, whose stored records count different things.
