# `bin/audit local` failed in a checkout that was not built

**Found by** a model developer, who ran it after a pull.

**Symptom.** Two of the three nodes printed Maven errors, and the first deployment timed out.

**Cause.** Each node's launcher started its own build in the same directory.

**Fix.** `bin/audit` runs the default launcher once before it starts the nodes.

**Test.** None is automated, since it needs a whole build.
