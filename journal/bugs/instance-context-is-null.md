# camunda.processInstance.key was null

**Found by** a model tester who compared the expressions with the release notes of Camunda 8.10.

**Symptom.** A model for that version deployed and computed null, without an incident.

**Cause.** `camunda` was an ordinary, undefined variable.

**Fix.** A lookup that finds no such variable returns the context with `key` and `businessId`. A variable of that name wins, so models that have one keep their results.
The context is not stored, and is not passed to jobs or called processes. `camunda.vars`, which nothing here can define, is refused at deployment.

At first, an output element `=camunda.processInstance.key` still collected nulls: a loop defines the root of such a path as a local variable, which hid the context.

**Tests.** `LoopResultTest`, `ModelledValuesTest`, `InvalidModelTest`.
