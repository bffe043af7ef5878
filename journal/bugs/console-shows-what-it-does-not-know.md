# Nine smaller faults of the console

**Found by** an independent test of 0.4.0.

| Symptom | Cause | Fix | Test in `ConsoleSelectionTest` |
| --- | --- | --- | --- |
| After a skip or a move, a flow that was not taken is marked | The proof assumed that only flows activate elements, and that only completed ones take flows | It reads the instance's operations | `marksOnlyTheFlowsThatAModifiedInstanceTook` |
| "No instance has this key" while the index lags by seconds | It warned only after 30 s | An empty result states the index's time | `emptySearchStatesHowCurrentItIs` |
| Retry of a resolved incident fails, and reduces the job's retries to 1 | It updated the job first | It resolves first, and updates only after a 409 | `retryOfAResolvedIncidentChangesNothing` |
| Add replaces a variable | No check | It reads the instance, and refuses | `addingAnExistingVariableIsRefused` |
| A stopped batch shows a bar at 41% beside "0 done" | The bar is the share searched | It has a label, and ends with the batch | `batchPageOutlastsAnOutageAndLabelsItsProgress` |
| A batch's page stops after a failed request | Only a success scheduled the next | So does an outage | The same |
| Next or Previous leads to an empty page | A full page was taken for proof of another | One item beyond the page is requested | `offersNoEmptyPage` |
| An older version is preselected for a migration | The first other version was | Only a newer one is | `migrationPreselectsNoOlderVersion` |
| A list's migration asks for mappings of other instances' elements | It counted the whole version | It counts the listed keys | `migrationOfAListAsksOnlyForItsElements` |

**Cost.** One more search for an instance's page, and for each page of a list after the first. Retry and Add still take two calls, so another client can act between them.
