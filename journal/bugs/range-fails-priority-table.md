# A range among the output values failed a table with priorities

- **Found by** an independent test of [the ranking of output values](priority-table-selects-wrong-rule.md). No release has it.
- **Symptom.** A `PRIORITY` table with `[0..100]` in its second output column failed whenever two rules matched, although the first column decided. 0.4.0 returned the right rule.
  So did bare texts such as `N/A`. Variables as output values, and `- 1`, silently ranked lowest.
- **Cause.** Any entry that was no literal or bare word failed the table, and a bare word was only a text. The test drew only literals, and asserted the failure.
- **Fix.** Every bare entry is a text. An output that equals no entry gets the rank of the first one that accepts it as a unary test, and the decision fetches the variables of those tests.
  Failing only when such a column decides was rejected: `[5..9], <5` with its rules in that order also worked in 0.4.0.
- **Cost.** Only for a list that has more than literals: one parse when the resource is compiled, and one per evaluation with several matches and an unlisted output. Not measured.
- **Test.** `OutputPriorityTest.rangeOfAllowedValuesLeavesTheOrderToOtherColumnsAndRules`, and twelve rows of `outputIsRankedByItsText`, which replace the test of the failure.
