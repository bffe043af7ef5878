# A migrated user task got its old name back, or the target's form

- **Found by** an independent test of 0.4.0.
- **Symptom.** After a task listener had ended, the task had the names of the source. A task without a form was answered with that of the target.
- **Cause.** The pending transition has a copy of the properties, which the migration omitted. Without a form key, the gateway resolves the link of the present definition.
- **Fix.** The migration renames the copy too. From feature level 5 it marks a task without a form whose link changes.
- **Cost.** None.
- **Test.** `MigrationTest.userTaskTakesTheTargetsNameDuringAListenerAndKeepsHavingNoForm`, `MigratedFieldsTest`.
