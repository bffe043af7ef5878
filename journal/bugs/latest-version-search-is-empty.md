# A search for the latest version was empty during a deployment

**Found by** an independent test of 0.4.0.

**Symptom.** About 4% of the searches found no version.

**Cause.** The versions were listed at a partition's sequence, and the latest one came from the node's newer catalog.

**Fix.** Both use that sequence.

**Cost.** None.

**Test.** `DefinitionSearchTest`.
