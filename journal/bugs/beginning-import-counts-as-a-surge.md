# The beginning of an import counted as a surge

**Found by** a rerun of the script of [an earlier bug](long-starts-block-short-ones.md) on loaded cores, in one of seven runs. No release has it.

**Symptom.** Beside 50 threads that awaited their long creations, 100 of 179 cheap creations of the process were refused, and 144 of the importer's 200.

**Cause,** reproduced in a model and not traced in that run. A process's new detector has no rate yet, so all demand is new, and an excess of 0.2 s of that rate is less than one call.
The import's first transactions delay the cheap calls, so a few more of them are in flight. That began an overload, and the refusals prolonged it.

**Fix.** New demand needs an excess of more than 16 calls, as a slowdown does.

**Cost.** Below 80 calls a second, up to 16 more calls are accepted before the first refusal of a surge.

**Test.** `LongStartTest.beginningOfAnImportIsNoSurge`, which had 128 refusals without the fix.
