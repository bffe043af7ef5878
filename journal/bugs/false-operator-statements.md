# `confirm-disk` and `continue-without` believed any statement

- **Found by** the project's own tests, and documented as a risk.
- **Symptom.** `confirm-disk` on a restored disk lost acknowledged data. So did `continue-without` on both sides of a cut, or with an outdated survivor.
- **Cause.** Neither command looked at what other nodes knew, and `confirm-disk` discarded the answers that it had.
- **Fix.** Each node collects a cluster view first (`RecoveryCommands`).

| Command | Evidence against it | Survives |
| --- | --- | --- |
| `confirm-disk` | The record names a process of this disk that the disk's own list lacks. A process is recorded once all its replicas have caught up | Restarts of all nodes. It shows any copy from before that process started |
| `confirm-disk` | A peer has seen the replica hold committed entries that it lacks | The peer's process. It shows copies of a running node too |
| `confirm-disk` | A voter's log is empty, or the record has a group's only replica on another disk | Everything |
| `continue-without` | A reachable node hears from the named one | |
| `continue-without` | A reachable replica has committed more than the survivor holds. That group is skipped | |

A restored survivor is not admitted, so it needs `confirm-disk` first. `--accept-data-loss` remains for a group whose other disks are gone.
The first design counted starts, but a restored disk that restarts often enough catches up with any counter.

## What no node can detect

- **A copy whose only witness is down.** B is copied while it runs. A and B then commit an entry that C does not receive, A stops, and B is restored. B and C have exactly the state and
  messages that they would have if B had crashed at the time of the copy. That case is the purpose of the command.
- **Both sides of a complete cut.** A sees no message from or about B, as if B were stopped, and B likewise. The command exists for a stopped B, so each side must accept it. It has since become [harmless](../continue-without.md) without `--accept-data-loss`.

**Cost.** Each command takes up to 0.5 s for each node. Each start writes one small file and commits one metadata version.

**Test.** `RecoveryCommandTest`. `confirmDiskIsRefusedForACopyWhoseOnlyWitnessIsDown` is expected to fail.
