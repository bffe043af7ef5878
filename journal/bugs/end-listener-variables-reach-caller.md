# A called process's end listener overwrites its caller's variables

**Found by** an independent test of 0.4.0.

**Symptom.** The caller had `status: "paid"`, the listener answered `"notified"`, and the caller had that afterwards. The manual says that such variables stay in their process.

**Cause.** The listener wrote to the called process before the call activity took all of that process's variables.

**Fix.** From feature level 5, the call activity records the values that such a listener replaces, and propagates those instead. An output mapping of the call activity still reads them: it names them on purpose, and an existing test relies on that.
My first fix kept the listener's variables aside instead. An independent test of it found that no query showed them, and that it chose by the call activity's mappings before a migration could change them.
Handing the result over before the listeners was rejected, because a cancellation during a listener would leave it in the caller.

**Cost.** A model that relied on the propagation needs an output mapping.

**Test.** `ExecutionListenerTest.endListenersOfACalledProcessDoNotOverwriteTheCallersVariables` and `migratedCallActivityTakesAnEndListenersVariablesAsItsTargetDoes`.
