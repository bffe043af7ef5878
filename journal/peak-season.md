# Peak season

## The question that only separate machines answer

One 32-core machine shows the fault with many processes, and the load per core. Its nodes share one disk and one page cache, and have no network between them. That leaves:

**When each node has its own disk, a state larger than its page cache and a real round trip, how long do kills, a zone's loss and a restart beside it stall the final code, and what load does it serve without a refusal?**
The same machines show whether the default `move-rate` moves a source's share of 20 million instances within 3 minutes.

The smallest cluster that answers it has six nodes: two per zone, so that a zone survives the restart. It has the target's ratios on an eighth of the nodes.
[The first run](where-the-time-goes.md) has already shown what depends on the count of 48, so those are not borrowed again.
