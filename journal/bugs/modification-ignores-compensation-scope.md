# A modification ended a compensation, or missed its elements

- **Found by** an independent test of 0.4.0.
- **Symptom.** Moving a handler to itself completed the instance without the steps after the throw event. The elements inside a compensating sub-process were not found.
- **Cause.** A handler is a child of its throw event, but the search and the activation followed flow scopes.
- **Fix.** The search enters throw events for every element in a handler, and `Activations` puts a handler into the running throw event. Moving that event to itself would find nothing left to compensate, and is refused.
- **Cost.** None.
- **Test.** `ModificationEquivalenceTest`, `ModificationTest.activatedHandlerJoinsTheRunningCompensation`.
