# A batch of the console changes instances that were not listed

**Found by** an independent test of 0.4.0.

**Symptom.** "Cancel 3 instances" cancelled 10 under traffic. A list of 2, filtered by a variable, cancelled 30. A dialog kept the filter of the previous list, 88 instances for 11.
A value without its variable's name, or `version=abc`, was ignored. Of 5 listed instances, 4 called ones were left out without a reason.

**Cause.** The list, the dry run and the batch each evaluated a filter, at three times and from two sources.

**Fix.** The dry run covers the keys of the list, and the batch the keys that the dry run would change, both still under the filter. It says how many it leaves out.
A list of over 1,000 does not fit one page, and millions would not fit a batch's 512 KiB. Its button names no number, and it is refused if the index omits instances of the process.
A dialog closes when its page's address changes, and an incomplete condition is an error.

**Cost.** Two more searches per dry run.

**Test.** `ConsoleSelectionTest`: the three `batch...` tests, `noDialogOutlastsItsFilter`, `incompleteConditionIsRefused` and `cancellationNamesTheCalledInstancesThatItOmits`.
