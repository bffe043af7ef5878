# PRIORITY and OUTPUT ORDER return the wrong output

**Found by** an independent test of 0.4.0.

**Symptom.** With the output values `"Decline, fraud","Accept"`, a table in which both rules match accepted. So did eleven grades, booleans and an apostrophe.

**Cause.** dmn-scala compares the ranks as text, splits the list at every comma and ranks only strings and numbers. Our test compared with that library, so it agreed.

**Fix.** `OutputPriorities` ranks the values, and the library gets the sorted rules without output values. Parsing the list as FEEL was rejected: deployed tables with unquoted words work today, and would silently lose their order.
An unlisted value came first in the library, and now comes last. A list with a range or a function failed the table, until [that proved a regression](range-fails-priority-table.md).

**Cost.** A second pass over the matching rules, for these two policies only.

**Test.** `OutputPriorityTest` compares with hand-sorted rules. For these policies `DecisionAgreementTest` now draws only listed outputs, since the library is no oracle for the others.

A second tester found tables that 0.4.0 ordered correctly and this fix did not: quoted output values with numbers as outputs, the reverse, and a string with a lone backslash. I had assumed that both have one type, and that FEEL drops such a backslash.
An unlisted value now has the rank of the same number with or without quotes (`outputIsRankedByItsText`).
