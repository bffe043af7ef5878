# A search missed a short value that was sent with escapes

**Found by** an independent test of the fix for a batch's `$like`.

**Symptom.** A search did not list 1,400 Cyrillic letters that were sent as escapes, and a batch with that filter cancelled the instance.

**Cause.** An event cut the value at 8 KiB before the index normalized its escapes.

**Fix.** A longer value is normalized before it is cut. Rows that were cut earlier stay so until the variable's next write.

**Test.** `BatchPatternTest.escapesDoNotCountTowardTheRecordedPartOfAValue`.
