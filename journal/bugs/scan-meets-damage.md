# A scan might take a damaged read for the end of its range (not a bug)

**Suspected by** an independent model tester, from reading the code. A read that meets damage finds nothing. `ReferenceScanner` and `DictionaryRemover` end at an empty page, so they might remove something that is in use.

**Why they do not.** The read first posts the damage to the partition's loop, and that task ends the term. The page reaches the same loop later, and `ScanQueue` discards it.

**Tests.** `StoreDamageTest` shows that order for scans of a real store and of its snapshot. `ReclamationTest.instanceKeepsItsDefinitionIfTheScanMeetsDamage` passes, and loses the definition
if the replica is changed to ignore failed reads. `DictionaryRemover` uses the same queue, and has no such test of its own.
