# An unlisted output got the highest priority

**Found by** an independent test of [the fix for ranges](range-fails-priority-table.md), which caused it. No release has it.

**Symptom.** With the output values `true, false, unknown`, or a variable that is `true` among them, an unlisted output won. After a list such as `["A", "B"]`, the later entries changed their order.

**Cause.** Once one entry needed FEEL, all were evaluated as unary tests, and a test whose value is `true` accepts everything. The ranks also came from two splittings of the text, a regular expression's and FEEL's.

**Fix.** One splitting, which keeps a list together, gives every rank. Only an entry that is no literal is a test, and one that yields a boolean without reading `?` accepts only that boolean.

**Cost.** None. An output that is listed as a literal keeps that rank, although an earlier range may accept it too.

**Test.** Seven rows of `OutputPriorityTest.outputIsRankedByItsText`.
