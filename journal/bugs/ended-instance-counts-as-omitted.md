# An ended instance counted as omitted from a search for running ones

- **Found by** an independent test: one cancelled instance of a lower history level made the console refuse a batch over 1,001 running ones.
- **Cause.** `Coverage` ignored the filter's `state` when it computed `omittedProcessDefinitionIds`.
- **Fix.** A search for process instances takes the lowest level only from instances in the filter's states. The highest level still comes from all, so no search is newly refused.
- **Test.** `SearchRefusalTest.omitsNoInstanceOfAStateThatTheFilterExcludes`.
