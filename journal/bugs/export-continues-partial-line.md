# An export appended an event to a partial line

- **Found by** an independent model tester, with a file size limit in place of a full disk.
- **Cause.** `tierflow export >> FILE` ended inside a line. The next run's first event continued that line, so it was never a valid line of its own.
- **Fix.** If the standard output is a file that does not end with a line break, the export writes one first. It does not truncate the file, whose last line may be another program's.
- **Test.** `JsonLinesSinkTest.firstEventGetsALineOfItsOwn`.
