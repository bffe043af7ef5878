# A search by a variable depended on its writer's escapes

- **Found by** an independent model tester: a value that Python had written with an escape for `ö` was not found by the same string without one.
- **Cause.** The index compared JSON texts, from which only whitespace had been removed, and only on the stored side.
- **Fix.** `CanonicalJson` gives the stored value and the operand one spelling. It parses nothing, because a stored value may be truncated and numbers must keep their digits.
- **Test.** `CanonicalJsonTest` against a JSON parser, and `HistorySearchTest.showsWhatHappenedToAnEndedInstance`.
