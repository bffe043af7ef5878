# A leader of 0.4.0 read a batch's filter differently

- **Found by** an independent test of a rolling upgrade: with `errorMessage: {"$exists": false}` a new node listed 10 instances, and the batch cancelled 22.
- **Cause.** Partition leaders evaluate the filter, and only new ones have the corrected `InstanceMatcher`.
- **Fix.** Below feature level 5, `BatchFilterLevels` refuses the conditions whose meaning changed, and names a replacement. Only one of them has an exact translation, so none is translated.
- **What remains.** An old leader also matches a multi-instance output collection, a listener's variable, and a process's listener by the process id. The filter does not reveal those. It omits a process's own incident, and a main correlation key that did not place the instance.
- **Test.** `BatchSelectionTest.levelFourRefusesWhatAnOldLeaderAppliesDifferently`.
