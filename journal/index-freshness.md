# When the index may answer

On 48 nodes the index answered 8 million running instances for 20 million, 12 minutes behind, and no stock client could tell. It needs a bound on its lag.

| Option | Result |
| --- | --- |
| Compare `completeUntil` with the node's clock | The first plan. One wrong clock would refuse every search, or hide any lag, and a node has no agreed time |
| Compare it with the metadata's calendar | Fails for as long as a partition's calendar differs from the control group's, which a clock error of its majority allows |
| Count checkpoints, at 5 s each | They are raised faster by backups, skip at a new timeline, and stop without a control leader |
| The age of the checkpoint after the cursor | Chosen. The index lacks only events of later checkpoints, which no partition had before the control group started that one |

The options were compared by reasoning, not built. A node measures that age on its monotonic clock, from the checkpoint's arrival. The first version trusted each arrival, although a node
that restarts or wakes from a pause gets old metadata first. Now the wall clock gives the delay, unless checkpoints arrive at the pace of their calendar times, which overrules a wrong clock.
A checkpoint from before the node's start counts as too old. The same rule serves PostgreSQL, with no new column or message.

A current index has an age of 0 to about 7 s, so the limit of 25 s refuses at a true lag between 20 and 25 s. Without a control leader no checkpoint closes. An index at the last closed one
is then current while its partitions' time is within the limit of the extrapolated calendar, which holds on a busy cluster.

## Keys

A 404 needs more than a bound. The embedded index asks for the slot's events, which takes a round trip. PostgreSQL and variables, whose keys have no slot, wait until the cursor passes the
call's checkpoint. A row that is still open although the engine has denied it waits too. Deriving `TERMINATED` from its root was rejected, because the end time would be invented.

## Limits

- A node with a wrong clock refuses searches for up to 10 s after its start.
- One partition without a leader refuses all searches after 25 s. It commits nothing, but the index cannot know that.
