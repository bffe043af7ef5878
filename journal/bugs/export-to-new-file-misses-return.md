# An export to a pipe or a new file missed a return to its source

**Found by** an independent test of the fix for an export's default state file. 0.4.0 sends no gap here either.

**Symptom.** An export wrote each run to a new file. It read a cluster, a restore of it, and then the first cluster at another address. It got no `RESTORED` gap, so its consumer lacked 10 instances and kept 10 abandoned ones.

**Cause.** A state file belongs to the same export if it has the same output or address. With neither, the return looks like the end of a drill.

**Fix.** A file's name has the modification time of the file from which it was copied. If that source was written later, two exports ran side by side, and neither continues the other.
Otherwise either choice can lose events, so the command exits and names the `--state-file` for each case.

**Cost.** An export that was stopped throughout a drill with its consumer name needs that option once. A drill that also had its address [was still taken for the same export](export-takes-gap-of-drill-at-its-address.md).

**Tests.** `DefaultStateFilesTest.refusesAReturnThatCannotBeToldFromTheEndOfADrill` and `pipeIgnoresADrillThatRanBesideItWithTheSameAddress`.
Two older cases had the inputs of a return and expected a drill. Their first export now writes during the drill.
