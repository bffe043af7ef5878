# The admission of a demoted replica threw after `continue-without`

- **Found by** `SurvivorTimeTest` and `DamagedReplicaTest`, minutes after two changes had been merged that each passed alone.
- **Symptom.** A `NullPointerException` in `VoterRecovery.advanceRound` stopped the demoted replica's node. No release has it.
- **Cause.** [The command](../continue-without.md) removed the lost voter from the awaited replicas, but not from the required ones. The other change read the answer of each required replica once none was awaited.
- **Fix.** The waiver shrinks the required replicas, from which the awaited ones follow.
- **Test.** Those two, and `ContinueWithoutTest`.
