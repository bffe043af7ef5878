# A truthful confirmation of a moved disk could lose acknowledged data

**Found by** the author of the [freshness token](../freshness-token.md#what-no-node-can-detect), who listed it as undetectable. A review noted that 0.3.0 was safe there.

**Symptom.** C is cut off. B moves to a second machine, waits for C, and an operator runs `cluster confirm --disks`, which is true: the disk is current. A and B commit.
B then starts on the first machine with the disk as it left, A is down, and C vouches for the old token. B and C elect a leader without the commits. One disk of three is old, and no flag accepted a loss.

**Cause.** An admission with a new token is safe because every voter revokes the old one before it answers. A confirmation skips the voters that are down.

| Option | Verdict |
| --- | --- |
| Refuse at the return | Impossible: B and C have the disks, tokens and messages of "B is killed, and A fails", which must serve |
| A token expires after T, and a confirmation takes effect after T | Safety would depend on clocks, and each confirmation or each late restart would wait |
| Require `--accept-data-loss` for a moved disk | It also overrides real evidence and discards lost partitions. Each move of a one-node cluster would teach operators to use it |
| **Refuse the confirmation of a moved disk without a statement about its old token** | Chosen. The loss now needs a false statement, like that of a restored disk |

**Fix.** The disk lists the locations of its tokens since it last caught up: a hash of the machine id, the host name and the token's path. A reboot keeps the location, so a power loss still takes one command.
It is a list, because a disk that moves away and back leaves a token on the second machine. `cluster confirm --moved-disks` is the statement.

**Limit.** Two machines with equal ids, names and paths look like one that has rebooted. Kubernetes gives a rescheduled pod the same name, but deletes its `emptyDir` and so the token.

**Test.** `FreshnessTokenTest.confirmationOfAMovedDiskDoesNotLetItsOldTokenLoseAWrite`, which the patch `moved-disk` fails, and `TokenRestartTest`.
