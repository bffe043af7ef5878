# A setting of ten digits is refused with a range that includes it

**Found by** an independent test of 0.4.0.

**Symptom.** `cycle-work-limit=1000000000` was not "from 10000 to 2147483647".

**Cause.** The pattern allowed nine digits.

**Fix.** The text is compared as a `long`.

**Cost.** None.

**Test.** `NodeConfigTest.acceptsEveryIntegerOfTheStatedRange`.
