# `confirm-disk` accepted a restored disk without a word about the risk

**Found by** an independent model tester of the recovery commands.

**Symptom.** `status` proposed the command after any restart beside a dead voter. For a restored disk whose only witness was down, it succeeded, and acknowledged writes were lost.

**Cause.** The statement cannot be verified, but it was needed after ordinary crashes, so it looked routine.

**Fix.** The [freshness token](../freshness-token.md) makes it unnecessary after a crash, and refuses it for a disk that was restored without a reboot. `status` proposes the missing node first and names the risk,
and `confirm-disk` needs `--risk-data-loss`. [What remains](../freshness-token.md#what-no-node-can-detect) is in the fault model.

**Test.** `FreshnessTokenTest.confirmDiskIsRefusedForACopyWhoseOnlyWitnessIsDownUnlessItsMachineHasRebooted`, `TokenRestartTest`.
