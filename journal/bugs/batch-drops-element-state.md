# A batch dropped `elementInstanceState`

- **Found by** an independent test: a search listed 2 instances, and a batch with its filter cancelled 5. Three were in a start listener of the process.
- **Cause.** `BatchFilters` validated the field and added no condition, as if every instance had an active element.
- **Fix.** Without a condition on `elementId`, the field becomes "`elementId` exists". The batch then reads the instance's elements.
- **Test.** `BatchSelectionTest.elementStateRequiresAnActiveElement`.
