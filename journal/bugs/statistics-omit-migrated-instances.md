# A version's statistics were marked as exact after an instance of a lower level had left it

**Found by** an independent test of [that mark](statistics-hide-missing-elements.md).

**Symptom.** Two instances completed a task and migrated. The former version counted only the one with the level `elements`, and had `hasMoreTotalItems` false.

**Cause.** An ended element counts for the version in which it ended, but the levels were those of the instances that a version has now.

**Fix.** The mark considers the instances of all versions of the process. The exact rule would scan all operations, which have no index by definition.

**Limits.** It also marks a version that no such instance has been in. It misses a migration to another process id, and a search of elements by version is not marked.

**Test.** `IncompleteIndexTest.countsOfAVersionAreMarkedAfterAnInstanceWithoutElementsHasMigrated`. `countsOfAVersionAreMarkedAfterAMigrationToAnotherProcess` is expected to fail.
