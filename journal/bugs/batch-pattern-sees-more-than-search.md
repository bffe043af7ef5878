# A batch changed an instance that a search with its `$like` omits

**Found by** reading, while filters were made equivalent.

**Cause.** An event has the first 8 KiB of a value, and the engine all of it.

**Fix.** If a pattern meets a longer value, the batch evaluates the filter with both texts. If they disagree, the item fails with that cause, and is unchanged.
Truncating in the batch alone would have let `*a` cancel an instance whose value does not end so.

**Cost.** A second evaluation for such instances.

**Test.** `BatchPatternTest`.
