# Searches on the history index

## Problem

Camunda's clients send filters, sorts and cursors, and expect true totals. With 5 million running instances, a page may take 200 ms and counts by element 1 s.
The names come from the Java client 8.9.0 and the Node.js SDK 8.8.13, and the meanings from their comments and the public docs. Camunda's server was not run.

## Query plans

Times are for SQLite, from [`IndexBenchmark`](history-store.md), with the total.

| Attempt | What went wrong |
| --- | --- |
| Leave the plan to the database | It chose the index on `state` for the 105 instances at one element, and the index of the sort for 959 with incidents: 4 s and 0.7 s at only 1 million |
| Scan in the sort's order whenever the total is large | Not kept. Matches cluster in time, so "the oldest at customs" would pass millions of rows first |
| Count each indexed condition up to 20,000, and let the smallest find the matches. Scan in order for as many rows as there are matches, and then sort instead | Kept. But `definition_key IN (...)` before `start_time` made the scan sort 5 million rows, in 27 to 31 s. Only an equality may now bound it |

| Search, at 5 million | Matches | Three runs, by key and newest first |
| --- | --- | --- |
| State and process | 5,000,105 | 6 to 11 ms |
| Correlation key | 1 | 2 to 3 ms |
| With an incident | 4,959 | 19 to 22 ms |
| At `customs-check` | 49,642 | 13 to 19 ms |
| The same without an incident | 44,688 | 133 to 145 ms |
| At `wait` | 4,950,244 | 2 to 7 ms |
| Started after a time | 5,004,798 | 99 to 119 ms |
| Counts by element: all; running; with incidents | | 5 to 9; 30 to 35; 25 to 27 ms |
| **Missed:** a pattern that starts with `*` | 17,186 | 1.3 to 1.5 s |
| Counts by element of running instances, with 6 million element rows: from the rows; from totals | | 6.7 to 7.9 s; 24 to 30 ms |

The totals of ended elements are grouped by their instance's state, so an instance's end moves its elements to another group, with one aggregating query.
The writer then took 64 to 107 us per message at 5 million; it had taken 100 to 120 at 300,000, so the query's own cost did not show. Counts with any other filter still read the rows.

The first search of a process took 356 ms. A total that the tables of totals cannot answer reads every candidate, and so does a sort without an index.
Two unselective conditions, such as `wait` and no incident, will therefore take seconds. The timeout refuses a search rather than estimating its total.

On PostgreSQL with 1 million, after `ANALYZE`, most of these took 15 to 115 ms including a new connection, and five kinds took 250 to 670 ms.
It plans for itself, and was not tuned or measured at a larger size.

## Meanings that the docs leave open

- `$neq` and `$notIn` match an absent value. Absent values sort last in both directions. Text compares by UTF-8 bytes, whatever the database's locale.
- The default order is by instance key and then by the item's key. Keys begin with the slot, so unlike in Camunda that is not the order of creation.
- The Java client adds `"$in": []` to every condition. An empty list is ignored beside another operator, and refused alone.
- `elementId` with `elementInstanceState: ACTIVE`, or with `hasElementInstanceIncident: true`, works at every level. Alone it also means ended elements, and needs `elements`.
- `active` in the counts is the number of element instances, including those with an incident.
- `incidentErrorHashCode` is refused, because its hash function is not documented. `variableKey` is a hash of the scope and the name.
- A variable has at most its first 8 KiB, and a pattern sees only those. `startDate` of an element that began in a gap is null.
- A job's `kind`, `listenerEventType`, `isDenied` and `deniedReason` are constants until listeners exist.

The model test found that `?` did not match U+0000, which is stored as two characters. I had meant to accept that, but a pattern with `?` now collapses the escapes first.

## Incomplete answers

Every page has `index`: `completeUntil`, `truncatedUntil`, `hasGap`, and the processes whose level is too low for the search. Stock clients ignore it.
So a search is refused where the answer would mislead them: if no instance in its scope has the level, while snapshots repair a gap, and while the index is full.

## Tests

After `chaos --scenario grow-and-kill` at `elements`, the index had exactly the generator's 11,862 instances, 9,872 completions and 76,383 completed jobs. No test repeats that run.

`IndexContract` compares random searches, pages in both directions and counts with a scan of a plain model, after restarts and repeats, with three thresholds of the planner.
Ten planted defects each failed a test: no slot positions, no repair, no undo after a restore, no `isHistoryCut`, no sort after a short scan, no limit on the log,
no overflow pages in the estimate, an acknowledgement after a failed write, the locale's collation, and sending on after Kafka's refusal.
