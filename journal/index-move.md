# Moving the index

## Problem

A drain, `--index-node` or five minutes without its node gave the index to a node with an empty file. That [dropped](bugs/moved-index-drops-history.md) all history
older than the retained events: an hour instead of seven days.

## Options

None but the last was built.

| Option | Outcome |
| --- | --- |
| Leave the index on a drained node, and refuse its removal | No loss, but a machine could never be retired |
| Send only the ended instances to a new index | Running instances lose their earlier elements, and all of them need a snapshot |
| Copy the file while the old node writes it | No pause of the searches, but it needs the write-ahead log to be shipped too |
| Copy the file, and overwrite what the new node has | A node that returns after a failure has the older history, and its successor the newer. Either would be lost |
| **Copy the stopped file, and merge it with any local one** | Chosen |

The metadata lists the former nodes whose file has not been copied. While one of them is up, the index's node copies instead of writing. So a planned move and the return of a
failed node are one case, and a former node that goes down only postpones its copy. The events wait meanwhile, because the index is a consumer.

The file with less to catch up on continues: one whose cursor no restore has undone, then one that has loaded its running instances, then the newer. It gets the other's
ended rows and variables through the same code that counts all rows. Open rows must agree with the cursor, so they are not merged. My first version therefore lost the ended elements
of running instances that the continuing file had yet to read; it now adds those instances, and their events correct them.

## Limits

- Searches get 503 during the copy, which sends and syncs 1 MiB at a time.
- The copy waits until it can reserve the file's size beyond `min-free-disk`, and room for a merge.
- A merge reads every row of the other file. A planned move needs none, because the former node has deleted its file after the last one.
- Below feature level 5 nothing is copied, so a move from a running node is [refused](bugs/drain-before-finalization-drops-history.md), and a failed node's file is [merged later](bugs/failover-before-finalization-drops-history.md).
