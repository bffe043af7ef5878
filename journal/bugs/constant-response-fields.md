# Responses had constants where the model had values

**Found by** model testers who compared the REST responses with Camunda's documentation.

**Symptom.** A user task with an assignee, priority 90 and a due date was listed as unassigned, with priority 50. A job's `rootProcessInstanceKey` was null.
`dueDate="31.01.2030"` deployed, and a header without a value reached the worker as an empty string.

**Cause.** The fields had been added only so that generated clients could parse the responses. The properties were evaluated as strings, and then discarded.

**Fix.** Every literal in `RestViews` and `Responses` was checked.

| Field | Now |
| --- | --- |
| A task's name, process name, assignee, candidates, dates, priority, headers and external form | Stored in its record at activation |
| A job's root instance; an instance's process name and version tag | Filled |
| `tenantId`, a job's `kind`, `listenerEventType` and `userTask`, `state`, `endDate`, `completionDate`, `batchOperation` | Right as constants: there is one tenant, no listener, and only open records are returned |
| A task's `formKey` | Still null, and documented |

Dates, priorities and candidate lists are now checked. A value that reads no variable is checked at deployment only. Checking it at activation too would give
a model that an earlier release accepted an incident which no variable can resolve.

| Option for the static properties | Verdict |
| --- | --- |
| Add them from the model when a list is read | A scan runs outside any transaction and loads no definition, and a gateway would have to compile every listed model |
| **Copy them into each record** | Chosen. It needs limits, since a scan reads 4,096 records at once, and a partition's page now also ends at 4 MiB |

An old record has no properties. The read that already supplied its tags now also evaluates them, for the creation time but with the present variables.
A migration could do no better, and would have to load every instance with a task.

**Tests.** `UserTaskPropertiesTest`, `ModelledValuesTest`, `ResponseFieldsTest`.
