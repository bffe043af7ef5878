# An export to a new file misses a return to its source (open)

**Found by** an independent test of the fix for an export's default state file. 0.4.0 sends no gap here either.

**Symptom.** An export wrote each run to a new file. It read a cluster, a restore of it, and then the first cluster at another address. It got no `RESTORED` gap, so its consumer lacked 10 instances and kept 10 abandoned ones.

**Cause (read).** A state file belongs to the same export if it has the same output or address. With neither, the return looks like the end of a drill, as it does for a pipe.

**Fix.** None tried. `--state-file` avoids it.

**Test.** `DefaultStateFilesTest.pipeReturnsToTheSourceAtAnotherAddress`, an expected failure, shows that cause for a pipe.
