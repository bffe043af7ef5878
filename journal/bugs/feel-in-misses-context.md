# FEEL's `in` missed an object in a list

**Found by** an independent model tester of BPMN.

**Symptom.** `port in distinct values(blocked)` was false although the list had the object, so a gateway took the wrong flow.

**Cause.** feel-engine's `in` compares with `equals`. A variable's object, a function's result and a literal had different classes, and only five functions converted them.

**Fix.** A variable's objects and converted ones share one `equals`, and the operands of `in` are converted too. A variable's objects are no longer copied for that.

**Cost.** 10 units for each entry of a computed context in an operand of `in`. A literal equals an object with the same entries, where feel-engine compares a literal by identity.

**Test.** `LibraryAgreementTest` compares 6,000 random expressions with feel-engine's public API, each also with literals in place of variables.
