# The standby cluster

## Problem

A restore takes minutes for a large cluster. A standby has done that work in advance. The hard part is the promotion: an asynchronous standby cannot stop a primary that it cannot reach.

## Following

A standby is a restore whose last record of [the archive](log-archive.md) advances. The control leader moves that point in the metadata, and each partition loads up to it and commits its position with the data.
Partitions never read beyond the point, so the promotion only has to stop moving it.

After a gap the design restored again at once. The standby instead keeps its state until the store has the newer backup, so it can be promoted at any time. The same rule replaces its state if
the primary has deleted records that it still needs, or if a file is damaged.

## Fencing

| Option | Verdict |
| --- | --- |
| The standby writes the archive's next record, as a terminator | Atomic, but the primary could then not archive a last cut, and a restore could not show the work that a cut-off primary had acknowledged |
| A command on the primary, and a second on the standby | Two steps with a state between them, and the operator's machine must reach both |
| **One fence object, written conditionally** | Chosen. It decides between two standbys, and it is the request for a planned switch too |

So every promotion begins in the same way, and the options only say how long it waits: for a record in which all partitions are sealed, for the end of the lease, or not at all.
A plain `standby promote` loses nothing whenever the primary can still reach the store.

The design checked the lease wherever an effect leaves. But a response can be delayed anywhere after that, in a gateway or a socket, so that check promises no more than one
on arrival: no call that is sent after the promotion is executed. A job leaves only for a gateway that the leader has just heard from, so refusing request batches stops jobs too. Without a lease it costs two field reads per batch.

A seal needs more. A call can be held for longer than the final cut takes, so a sealed partition drops its responses. It waits 500 ms before it seals, so that the calls in flight get theirs.

| Rule | Patch |
| --- | --- |
| Only the standby whose fence the store has is promoted | `standby-single-promotion` |
| No response leaves a sealed partition | `standby-sealed-effects` |
| A partition serves, and installs deployments, only within 30 s of the start of a read that found no fence | `standby-lease-expiry`, `standby-lease-fence`, `standby-lease-deployments` |
| The need for a lease is in the header, and a record states it only if all headers do | `standby-lease-header` |
| A promotion waits 35 s after its fence, and only if the newest record states the lease. A stopped archive ends with a record that does not | `standby-lease-wait`, `standby-stopped-archive` |
| A new backup replaces all records | `standby-base-deletion` |

A read without a fence must also find the archive's marker. An empty mount point has no fence either.

I also tried to remove the rule that a final record needs every header's seal, in favour of the control leader's knowledge of the fence. No test failed: a partition gets the request for
the cut after the fence, so only a command that is parked across both is lost. The rule stays, without a patch.

The lease has a fixed length. A setting would need a rule for the time in which the primary has a longer one than the standby knows of.
