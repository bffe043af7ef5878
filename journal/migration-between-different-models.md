# Migration between different models

The first random test migrated only between equivalent models, and seven bugs lay in state that the source had shaped: local variables, cycles, and completions that it had not recorded.
The rule is now that a migration gives a state that a run of the target could have, or is refused. `MigrationEquivalenceTest` compares with an instance of the target,
`MigratedFieldsTest` lists each stored field, and `ElementMigration` switches over all kinds of element.

## A result whose mappings are removed

| Option | Outcome |
| --- | --- |
| Refuse | Certain, but removing a faulty mapping is a usual reason to migrate. It remains for results from below feature level 5 |
| Propagate all locals that the model does not declare | Needs no field, but drafts of a user task and variables of a start listener would overwrite those of the process |
| Store the names that the result has created | Chosen. Exact. The field is written only by an element that outlasts its transaction |

The names are a message and no repeated field, because an empty result, which often is why the mapping fails, must differ from a record of 0.4.0.

## A handler that the target adds

| Option | Outcome |
| --- | --- |
| Infer the completion from the token's position | A skip or a start instruction would lead to a refund without a charge |
| Record every completion in every process | Each step would rewrite the details of its scope, also in processes that never compensate. Not built |
| Record them in processes with a compensation throw event, and refuse otherwise | Chosen. About 6 bytes per completed activity of such a process |

The refusal uses the position only to accept: an activity ahead of a token, and not in a cycle with it, has not completed. That is wrong if another token has passed it through a merge without a join, or a modification has moved the token back.

## A timer that has ended

Its record is gone, and with it the count of its firings. Beginning the target's cycle could repeat reminders, and leaving it ended omits them, so the user decides with `--restart`.
