# One meaning of a filter

**Problem.** The index translates a filter to SQL, and a batch evaluates it on the engine's state. An independent test of 0.4.0 found filters for which the search listed
0 instances and the batch selected 20 of 30, and others with 29 and 14.

**Rule.** A batch selects what the search lists among running instances and their active elements, or is refused. `FilterEquivalenceTest` compares both on real nodes, and
`IndexContract` compares SQLite and PostgreSQL with one model. One shared evaluator is impossible: the index needs SQL, and a batch must not depend on the index.

| Question | Options | Choice |
| --- | --- | --- |
| A negation on an incident's error | Some element has another or no error: an instance with that very error matches through its enclosing sub-process. No incident has the error: differs from the search of incidents. One incident differs, or there is none | The last |
| That negation in a batch | The search's meaning: a script that cancelled "the other errors" in 0.4.0 would cancel every healthy instance. The old meaning: differs from the search | Refuse it unless another operator requires a value. The same for variables. The engine's meaning is then unchanged, so stored batches and mixed versions are safe |
| `errorMessage` beside `elementId` | Independent, as in the search. One element, as documented for batches | One element, which selects fewer |
| Variables of ended scopes | The engine has deleted them, so a batch with `$exists: false` selected instances that the search did not list | The search omits them while the instance runs |
| `elementId` without a state | A search also matches ended elements, and a batch only active ones. Both are documented, and a batch selects the subset | Unchanged: a batch implies `ACTIVE` |

**Not done.** The index has only the first 8 KiB of a variable, and a batch reads all of it. `$like` can therefore differ for a longer value.
A row from a snapshot has no start time of an element or job, because the engine does not store it. Its instance has `isHistoryCut`.
