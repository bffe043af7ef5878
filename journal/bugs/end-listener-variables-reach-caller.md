# A called process's end listener overwrites its caller's variables

**Found by** an independent test of 0.4.0.

**Symptom.** The caller had `status: "paid"`, the listener answered `"notified"`, and the caller had that afterwards. The manual says that such variables stay in their process.

**Cause.** The listener wrote to the called process before the call activity took all of that process's variables.

**Fix.** From feature level 5, the process keeps them aside until its caller has its result. Later listeners see them. An output mapping of the call activity still reads them: it names them on purpose, and an existing test relies on that.
Handing the result over before the listeners was rejected, because a cancellation during a listener would leave it in the caller.

**Cost.** A model that relied on the propagation needs an output mapping. In the history, these variables appear when the process ends.

**Test.** `ExecutionListenerTest.endListenersOfACalledProcessDoNotOverwriteTheCallersVariables`.
