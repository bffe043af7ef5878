# `cluster confirm --disks` accepted a copy from before the node's last reboot

**Found by** an independent model tester, on three processes.

**Symptom.** B's disk is copied, C is demoted, B reboots, and A and B acknowledge 12 creations. All are killed, B is restored, and B and C start. The confirmation succeeded, and lost all 12,
although B's machine held the token of the later state. With a restart instead of the reboot, it was refused.

**Cause.** The token counted as evidence only against a disk with the same token id. Each reboot begins a new id, so an older copy looked like an unrelated disk.

**Fix.** The token stores the disk's id, and is evidence against every state of that disk other than the one that it followed. It keeps the id and position of that state, so that
restoring the latest directory, which the refusal proposes, ends the finding.

The tester then lost the finding by restoring the same copy twice, by a wipe before the restore, and by a reboot after it. The first fix covered only the first, since it dropped the finding
at a start on another disk. The token now keeps it until some disk has caught up, and the old disk stores it too.

| Option | Verdict |
| --- | --- |
| Compare only the log positions | An old copy that has grown elsewhere passes, and so does a longer one of an abandoned history |
| **Any other state counts as old** | Chosen. A current disk that moves away and back, without a reboot of the first machine, is refused too. It needs the other voters, or `--accept-data-loss` |

**Test.** `FreshnessTokenTest.confirmDiskIsRefusedForACopyFromBeforeARebootUntilTheLatestDiskReturns` and `evidenceAgainstACopyOutlastsRestoresAWipeAndAReboot`; the patch `token-earlier-boot`.
