# Searches dropped conditions

**Found by** an independent tester of the stock clients.

**Symptom.** `{"$in": []}`, `{"$exists": false}`, `hasIncident: false` and `processInstanceKey: ""` returned the records that they exclude. The Node.js SDK's
`searchUserTasks` got 400 with its defaults, `sort` by `creationDate` and `page.from: 0`.

**Cause.** The parser accepted any unknown field with an empty value, which suits the unused options of a command. The search had no order but that of keys.

**Fix.** A filter refuses every field that it does not apply, and a condition needs `$eq`. Empty lists that the Java client always sends are accepted by name.
The first version required `$in` and `$notIn` together, and failed `JavaClientTest`: the client's condition on a state has only `$in`.
`{"$eq": x, "$in": []}` can therefore not be told from `{"$eq": x}`.

Ignoring the SDK's `sort` would have been a wrong answer, because keys are ordered by slot. The gateway lists all matching tasks and sorts them, and refuses 1,000 or more.

**Cost.** Each sorted page reads all matching tasks.

**Test.** `HttpServerTest.refusesAConditionThatASearchCannotApply` and `RecordSearchTest.sortsUserTasksByCreationDateAcrossPages`.
