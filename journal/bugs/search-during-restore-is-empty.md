# A search during a restore found nothing

- **Found by** a search between `restore --wait` and `restore finish`: it got 200 with no items.
- **Cause.** The index of the new, empty cluster was current, and the paused partitions sent it nothing. `IndexRecoveryTest` searched only after the restore had finished.
- **Fix.** `SearchCalls` answers UNAVAILABLE while a restore is in progress.
