# A node that had not joined rejected valid searches

- **Found by** random faults: a node with an empty disk answered 400, which no client retries.
- **Cause.** Without metadata the index counted as off, so the consistent search's refusal of the filter was final.
- **Fix.** Such a node passes the search on to `SearchCalls`, which answers UNAVAILABLE.
