# PostgreSQL could not sort user tasks by name

**Found by** the comparison with the model, in its first run on PostgreSQL. It was never reachable.

**Symptom.** The search failed with `ORDER BY "name" is ambiguous`. SQLite answered it.

**Cause.** PostgreSQL names the result of a subquery after its column, so the process's name and the task's were both `name`.

**Fix.** Every result has an alias that no column has.

**Test.** `PostgresIndexTest.answersRandomSearchesLikeTheModel`, seed 2.
