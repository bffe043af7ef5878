# An output value with a `\uXXXX` escape had the lowest priority

- **Found by** an independent test of [the ranking of output values](priority-table-selects-wrong-rule.md). No release has it.
- **Symptom.** With the output values `"Pr\u00fcfen","Accept"` and a matching rule for each, a `PRIORITY` table returned `Accept`.
- **Cause.** `OutputPriorities` had its own decoder of string literals. It decoded that escape, which the FEEL library leaves in the rule's output. `null` and `"null"` also shared one key, as did `true` and `"true"`.
- **Fix.** The library's parser reads each literal that has a backslash, and the decoder is deleted. A keyword and its quoted form have separate ranks, and stand in for each other only if one is unlisted, as numbers do.
- **Cost.** One parse per such literal, in each evaluation with several matches. Not measured.
- **Test.** `OutputPriorityTest.randomTablesEqualTheirSortedRules` now draws these values.
