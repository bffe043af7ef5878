# A quotient stopped the workers of the Node.js SDK

**Found by** an independent model tester of clients.

**Symptom.** A mapping `=weight / 3` gave a job a number of 34 digits. The SDK refuses a number that a double cannot reproduce, and dropped the other jobs of the response with it.

**Cause.** Every computed number was stored with all its digits.

**Fix.** If an operation has run out of digits, the fractions in the expression's result are rounded to a double. An operand that a double cannot
reproduce, or a rounding function, keeps the digits. Numbers that are only moved keep their text.

Rounding every computed number was considered and rejected. It would silently change exact products and sums, which users were promised.
So an exact result with more digits than a double, such as a stored quotient times 1.19, still stops that SDK unless the model rounds it with `decimal`.

**Attempt.** A prototype also counted an operand as inexact if it is a fraction with 16 or 17 digits, as a stored quotient is. That product became 3.966666666666667.
But `0.012345678901234567 + 1000` silently became 1000.0123456789013, and an amount can have 18 decimals. The text of a number does not say whether it is exact,
so the prototype was removed: the SDK's refusal is visible and loses nothing. `NodeSdkNumberTest` has the expected failure.

**Not built: a change in the gateway for that SDK.** Rounding its jobs' numbers would be silent, and a worker that writes them back would store the rounded ones. Sending such a job alone would spare the others of its response.
But the node cannot tell the workers whose DTO accepts long numbers, and those would get one job per poll.

**Cost.** `10 / 3` is stored as 3.3333333333333335. An inexact quotient is computed by feel-engine, which takes about 1 us more.

**Test.** `FeelFunctionsTest.onlyAnInexactResultOfShortNumbersIsStoredAsADouble`.
