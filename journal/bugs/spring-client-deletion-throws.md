# The Spring starter's client throws for every deletion

**Found by** an independent test of 0.4.0.

**Symptom.** The resource was deleted, and the 8.8 client threw `MalformedResponseException`.

**Cause.** It expects no body, and the 8.9 client expects one.

**Fix.** A Java client before 8.9, by its user agent, gets 204.

**Cost.** None.

**Test.** `DeleteResourceTest.javaClientOfTheSpringStarterGetsNoBody`.
