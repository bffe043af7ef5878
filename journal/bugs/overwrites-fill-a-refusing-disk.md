# Job results filled a disk that already refused new work (narrowed)

**Found by** an independent model tester. 0.4.0 has it too, from lower rates.

**Symptom.** One node on 700 MiB, with `min-free-disk` 128 MiB. Completions replaced variables of 100 KB at about 40 MB/s, and the node exited with "No space left on device" after 12 s. Its live state was constant.

**Cause.** Job results are never refused, and flushes waited only for the number of runs. A nearly full disk reclaims garbage more slowly than that.

**Fix.** Flushes wait while half of `min-free-disk` is used and the newer runs exceed half of the rest, or while they would take the reserve beside running compactions. All stores with newer runs are then compacted.
A store whose last pass was incomplete and freed nothing does not count, so each wait ends, and deletions still reach a disk that is full of live records.
Writes wait behind the flushes once the buffers have their share of the disk, which should stop the log's growth too.

**Failed first.** A flag that the scheduler set every 100 ms came too late for a fast writer, so each schedule now grants an eighth of the free space.
The first version also stopped waiting after any incomplete pass, although that pass had freed space. In a test whose flushed files were an eighth of the reserve, the disk then filled; the committed test has the sixteenth of the default settings.

| Option | Verdict |
| --- | --- |
| Refuse large job results | Not built. It wastes finished work, and many small results create as much garbage |

**Cost.** In that state, calls wait for a pass, and the node can count as stalled. The script served 18,555 completions in 50 s of the 30,000 that it offers, with at least 16 MiB free.

**Remains.** The script still ended the node in one of three runs, after 13 s. That run began with 141 MiB free, the others with about 220, and they fell to 16 and 18 MiB. The cause is not traced.
The likeliest is the log, which cannot be trimmed while flushes wait, and which this rule does not bound itself. A higher threshold, or refusing entries while flushes wait, is left to try.
Results that add live records can still fill the disk, and so can garbage in a store that sends a snapshot.

**Test.** `CompactionSpaceTest.overwritesWaitForTheCompactionsOfANearlyFullDisk`.
