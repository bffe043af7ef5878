# After a migration, the items of a loop collected one sibling's output

- **Found by** an independent test of 0.4.0.
- **Symptom.** With a corrected output element, three items gave `[30, 30, 30]`.
- **Cause.** Only the source's output variable was local, and only the variables that the source's expressions read were kept.
- **Fix.** `ResultMigration` declares the target's variable and removes the source's. If an item's value may have been merged already, the migration is refused, as it is for another input element.
- **Cost.** None.
- **Test.** `MigrationEquivalenceTest`.
