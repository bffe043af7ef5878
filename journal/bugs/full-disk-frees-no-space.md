# `FullDiskTest` fails now and then (open)

**Found by** the project's own test, on a busy machine.

**Symptoms.** Both follow the cancellations on a disk of 160 MiB with `min-free-disk: 16MiB`.

- In one whole build, the node's connection closed during a cancellation. Its log was on the unmounted disk. The disk may have filled completely, since passing runs came within 6 MiB of that. This did not recur.
- In 1 of 31 repeats, eight at a time, the disk was still 87% full after 60 s. Its free space went from 26 to 14 MiB and back each second, which suggests a compaction that is cancelled and started again.

**Cause.** Neither is confirmed, and no fix was tried. The test is unchanged. It passes too often to be an expected failure.
