# A full index

The writer stopped at the size limit, and so never read the ends that would have freed it. A full index has no ended history left, because the limit deletes that first.

| Option | Result |
| --- | --- |
| Write on beyond the limit | The state's disk has no bound then |
| Load again from snapshots, with a backoff | Each attempt walks all instances of a cluster that is already overloaded |
| Read ahead and estimate the size from a sample of the running keys | Wrong when a few large instances fill it |
| Read ahead and delete the instances that end, without moving the cursor | Chosen. The size is exact, a raised limit continues without a gap, and 0.4.0 can continue the file |

Only the last was built. Once the reader has caught up and the rest fits, the writer applies the backlog from its cursor. It ignores events of a deleted instance up to its end, which restores
the instance's row with `isHistoryCut`. If the backlog fills the index again, the cycle repeats from a later cursor. A gap while it reads ahead deletes the file, and the index loads again.

While the running instances stay above the limit, each cycle reads the backlog once more, which loads the partitions like one export that catches up.
