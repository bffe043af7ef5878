# Finding an export's state file

## Problem

The state file describes what an output has received. An export must find it after a restore at any address, and must not take that of a drill with the same consumer.

## Options

| Name | Outcome |
| --- | --- |
| Consumer, destination and addresses (0.4.0) | [Misses a restore](bugs/export-at-new-address-misses-restore.md) at another address |
| Consumer and cluster, starting from the newest relative | [Takes a drill's file](bugs/export-takes-state-file-of-drill.md), and [misses a return](bugs/export-returns-to-source-without-gap.md) to the source |
| Consumer and output (not built) | All pipes share one file, and each dated output file leaves one behind |
| **Consumer and cluster, with the output and the addresses of its last run** | Chosen |

The file of the cluster that shares the most history gives the latest cut, so it discards the fewest events. A newer file replaces it if it is from the same export: one with the same
topic or regular file, or else with the same addresses. It must be newer, because an address or a path can have belonged to an earlier cluster.

## Limit

For a pipe, a return to the source looks like the end of a drill during which the export was stopped. The command then [asks for `--state-file`](bugs/export-to-new-file-misses-return.md),
unless the address is the same and [the gap of a return loses nothing](bugs/export-takes-gap-of-drill-at-its-address.md).
