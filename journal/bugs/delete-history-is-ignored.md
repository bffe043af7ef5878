# A deletion with `deleteHistory` succeeds and deletes no history

**Found by** an independent test of 0.4.0.

**Symptom.** The answer was 200, and searches still returned the instances and their variables.

**Cause.** The field was accepted when there was no history, and nobody revisited that when the index came.

**Fix.** It is refused, like every other unsupported field.

**Cost.** A client that sets it must stop doing so.

**Test.** `DeleteResourceTest.deletionOfTheHistoryIsRefused`.
