# A start timer that had fired fired again

**Found by** independent model testers of BPMN and of the operator's tools.

**Symptom.** A date start event started a second instance after a later version was deleted, and after its unchanged file was deployed beside a changed one.

**Cause.** Each change of the latest version created the timers anew from the model, and a past date fires at once.

**Fix.** A new version with the same bytes keeps the timers. Otherwise the record keeps the timers of the last 64 replaced versions, and a restored
version continues from its counts. Its due times are computed anew, so that a cron schedule does not make up for an occurrence that the deleted version ran.
A record stands for all versions that shared its timers; an independent model tester of the engine found that the first fix matched only the last, and another that a restored version took the timers of a later copy.
An independent model tester of upgrades found that no file of 0.1.0 counted as unchanged, because the stored index tables were compared, and it has none (`scripts/operator/upgraded-start-timer-fires-again.py`). The compiled element indexes are compared now.
Release 0.2.0 kept no such record; then a date that has passed counts as fired.
`tierflow deploy` promises that unchanged files keep their versions, while Zeebe's API gives all files of a changed deployment new ones. The command therefore has a gRPC method of its own.

**Cost.** A change of the latest version of a process with a start timer reads both files.

**Test.** `StartTimerTest` and `DeploymentRegistryTest.anUnchangedResourceKeepsItsVersionOnRequest`.
