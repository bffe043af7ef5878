# Smaller faults of input files, options and the package

**Found by** an independent model tester of the commands.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty variables file started an instance, and one in UTF-16 gave an exception's name | An empty string meant "no option" | Both are refused, with the file's name | `ClientCommandsTest` |
| `--retries 0` failed after setting variables, and wrong usage exited with 1 | Checked late, as a failure | Checked first, as usage | `ClientCommandsTest` |
| Exit code 0 on a full output device; `instance find` cut its list silently; `deploy --json` lacked `deployments` | Not checked or printed | Added. `processes` stays for existing scripts | `ClientCommandsTest` |
| A model with a UTF-8 byte order mark that declares ISO-8859-1 computed `ZÃ¼rich` | The XML parser follows the declaration | A new deployment is refused if the declaration contradicts the bytes. Stored ones compile as before | `BpmnCompilerTest` |
| `-Xmx512m` stopped the JVM | `-Xms1g` and `-Xmn512m` | Both sizes are relative to the maximum | `PackagingTest` |
| Links in the tarball did not resolve | Files were missing | It has the changelog, the journal and `feed.proto` | `PackagingTest` |
| A kill in the first start quarantined the disk | An unfinished disk looked like one that had lost its identity | The identity is staged first and renamed last | `DataDirectoryTest` |

**Rejected.** Deleting any disk without an identity and stored data: its log may be all that is left of a damaged disk.

**Cost.** A larger `-Xmx` is now committed at the start, and enlarges the young generation. With `-Xmn`, the JVM warns that it overrides `NewRatio`.

The first check of standard output also failed `status | grep -q UP`, as an independent model tester of the operator's tools found. A closed pipe is no failure:
`ClientCommandsTest.succeedsIfTheReaderOfItsOutputEndsEarly`.
