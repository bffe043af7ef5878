# A batch omitted tokens at a join, and a modification denied a listed listener

- **Found by** an independent test of 0.4.0.
- **Symptom.** `batch create modify --terminate JOIN` had no items. The key of a listener got "no active element".
- **Cause.** The batch had its own selection, which knew only elements. A listener is listed under its own key, which no instruction can take.
- **Fix.** Both use `ElementSearch.listScopesWithTokensAt`. The refusal of a listener or called instance names the element to select.
- **Cost.** None.
- **Test.** `BatchTest.terminationOfAJoinSelectsTheInstancesThatWaitThere`, `ModificationTest.keyOfAListenerIsRefusedWithItsOwner`.
