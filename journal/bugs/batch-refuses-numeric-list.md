# A batch refused `$in` with version numbers

**Found by** an independent test.

**Symptom.** `{"processDefinitionVersion": {"$in": [1, 2]}}` worked in a search of instances, and got 400 in a batch and in the search of definitions.

**Cause.** The gateway took an integer for a single operand, but only strings in a list.

**Fix.** A filter's lists take integers too.

**Test.** `BatchSelectionTest.listsTakeIntegers`.
