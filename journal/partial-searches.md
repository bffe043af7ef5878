# Searches that the index cannot answer in full

## Problem

After a gap, or beside instances of a lower level, a search got 200 with too few items. Only the property `index` showed that, and stock clients ignore it.

## Options

Only the last was built at first.

| Option | Outcome |
| --- | --- |
| Refuse every search that can lack an item | Each promotion of a standby is a gap. A search by business id would then fail for the whole retention, although it is mostly for a running instance |
| Refuse only an empty answer | A client that polls for a new instance gets 400 until the index has it |
| Only set `hasMoreTotalItems` | Stock clients expose it, but a count of completed instances stays too low |
| **Refuse for a level, and for a gap if only ended items can match. Otherwise set `hasMoreTotalItems`** | Chosen |

A table has each gap's times: from the index's time before it to the stream's first time after it. A restore that the index had passed loses nothing, and a merge fills the gaps before its source's cursor.
A gap of 0.4.0 has only a checkpoint, so the next end of an instance dates it. Dating it by the upgrade would have refused searches for a week after a gap of long ago.

The filter's own SQL decides whether it can match in a gap. It runs on each ended state, and on the gap's ends and the neighbors of its operands. A second interpreter of filters could disagree with the first.

The console and the command line show the omissions, and repeat a refused search with `allowPartialResults`. They do not send it at once, because an index of 0.4.0 refuses the field.

## A second attempt to refuse

The first option was then built. It fails 18 cases of the index's tests. In 16, a search for an active element gets 400 after a gap or a restore, because the check does not infer a running instance from it.
That could be repaired, but not the refusal of a search by business id or process alone. A stock client cannot send `allowPartialResults`, so it would have to add a state or a time to each filter: for 7 days after every promotion, and for good in a PostgreSQL
whose export began on a running cluster. That is worse than a total that is marked as a lower bound, so it was undone.

## Limits

- A filter that allows both running and ended items, or has the state only in `$or`, still gets 200 with a lower bound. So do [the statistics of elements](bugs/statistics-hide-missing-elements.md).
- After the level of a process is raised, a stock client's search of that process is refused until the older instances are deleted, unless it names a version or an instance.
