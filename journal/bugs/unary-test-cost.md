# A unary test on a large object ran for seconds

**Found by** timing hostile decision tables against the cost limit. Release 0.3.0 has the same gap in `x in (...)`.

**Symptom.** An object with 5,000 entries as the input of 9,000 tests took 9.7 s and succeeded. The limit should end an evaluation after about 50 ms.

**Cause.** The meter charges the operands of a node. The input of a unary test is a variable of the context, not an operand, yet feel-engine copies it for each comparison with an object, and prints it for each mismatch of types.

**Fix.** `MeteredInterpreter` charges for a list or context as the input of each test that compares it. A test that reads `?` compares nothing and is not charged.
A first fix covered only tests that name a container, and left 2.9 s for tests that name a number.

**Tests.** Three cases of `ExpressionLimitsTest.failsAnExpensiveEvaluation`, and `DecisionTest.aTestOfOnePropertyIsNotChargedForTheWholeInput`.
