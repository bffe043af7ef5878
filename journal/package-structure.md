# Packages, and the edit-test loop

**Problem.** Seven packages had 26 to 53 classes, all packages of `engine` formed one cycle, and one edit with one test took 67 s on two busy cores. Six lines of work were about to change this code at once.

**Packages.** A program moved about 200 classes by a map, and made public whatever another package uses: 707 declarations, those of the moved integration tests included. That is the price, and some are public only for tests.
No cycle remains between first-level packages, and `ModuleDependencyTest` keeps it so. The subpackages of `engine.execution` still form one; they divide ownership only.

- `partition` needed two edits to split: `ScanQueue` took the whole `PartitionState` for one flag, and a handoff read a constant of the host.
- I judged `storage` by its imports of the root package, and missed that `DiskFileStore` calls `PageCache`. The new rule found that in its first run.
- The rule-removal patches were carried over by a three-way merge of each patched file. One of 60 conflicted.

**The loop,** on 4 cores of a machine with a load of 40, for one engine file and `JobTest`:

| Build | Seconds |
| --- | --- |
| `-Pno-lint`, nothing changed | 7.7 |
| `-Pno-lint`, one edit: Maven recompiles the module and its tests | **19.0** |
| Compiling only the edited file | 8.2 |

The last leaves the callers of a changed signature or constant stale, and then fails at run time or tests old code. It is not the default; `-Dmaven.compiler.useIncrementalCompilation=false` selects it.

The protobuf plugin's `cleanOutputDirectories` has no effect on its incremental builds, so a deleted message broke every existing checkout. Turning those off would recompile all modules each time. `bin/build` deletes a module's generated classes when a schema is newer.

With release 0.4.0, an edit of one engine file and `JobTest` took 16, 14 and 19 s on four cores of a busy machine.
