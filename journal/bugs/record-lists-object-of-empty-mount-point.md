# A record listed an object that the store lacked

**Found by** `RandomStoreFaultTest`, in 1 of its first 600 seeds.

**Symptom.** A point that was reported as restorable could not be restored.

**Cause.** The mount was away while a partition wrote the object, and back when the control leader wrote the record. That follows from the steps of the seed, which passes with the fix.

**Fix.** The control leader lists a record's objects before it writes it, and repeats the cut if one is missing.

**Cost.** One listing per record.

**Test.** `RestorablePointTest.cutIsRepeatedIfTheStoreLacksOneOfItsObjects`.
