# Filters and indexes on followers

## Problem

A follower reads nothing, so the filters and indexes of its tables were not in the block cache: an open does not load them, and
the data blocks of the led groups evicted those of new tables. At 20 million instances a new leader loaded them for thousands of
waiting commands at once, and a failover took 1.4 to 72 s. With `cache_index_and_filter_blocks` off it took 0.2 to 0.65 s, but that
memory grows with the population, outside `state-memory`.

## Options

| Option | Result |
| --- | --- |
| Table readers own them | Unbounded |
| Pin them in the cache | Charged to the cache, but they exceed it, or reads fail with a strict limit |
| Bound the open tables | Counts files, not bytes, and a miss reopens a file |
| **Touch them every 5 s** | Bounded by the cache. Beyond it, reads behave as before |

A lookup of an absent key loads a table's filter, and a size estimate loads its index; neither reads a data block.
Data blocks enter the cache only while the metadata takes less than half of it, because their turnover in a small remainder would
outrun the refresh. When the metadata exceeds 7/8 of the cache, the refresh stops, since it would evict the leaders' blocks.

`TableMetadataCacheTest` counts the filter and index misses of a follower's first reads, and finds none.
