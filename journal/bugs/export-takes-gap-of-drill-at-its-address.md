# An export took the gap of a drill at its address

**Found by** the author of [an earlier fix](export-to-new-file-misses-return.md), by reading. 0.4.0 has it too.

**Symptom.** An export to a pipe or to new files was stopped during a drill with its consumer and address. It then got a `RESTORED` gap at the drill's cut, so its consumer discarded valid events that retention had deleted.

**Cause.** The same address was taken as proof of the same export. The runs of a drill and of a return from an abandoned restore leave equal files.

**Fix.** The address decides only if that is harmless after a drill: the export returns to its own cluster, had read it up to the fork, and the cluster retains all later events, which the stream then repeats.
Otherwise the command exits and names the `--state-file` for each case, as it does at another address.

| Option | Verdict |
| --- | --- |
| Always assume a drill | After a return, the consumer keeps the abandoned cluster's events, and lacks those that it discarded |
| Always exit | One rule, but it stops a return that works in 0.4.0 and cannot lose anything |
| **Exit only where the gap can lose events** | Chosen |

**Cost.** Such an export needs the option once after a late return, or after a second restore from a later point of the same source.

**Limit.** Retention can still pass the fork between the check and the start of the stream, which normally follows within milliseconds.

**Test.** `DefaultStateFilesTest.refusesAReturnAtTheSameAddressThatWouldLoseEventsAfterADrill`. It replaces an expected failure that required the source's file for the very inputs
for which `returnToTheSourceContinuesTheFileOfTheAbandonedCluster` requires the other.
