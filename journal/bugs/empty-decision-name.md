# A decision with an empty name failed its deployment

**Found by** a benchmark's own model, before any release.

**Symptom.** `<decision name="">` gave `INTERNAL`, "The validation failed".

**Cause.** The DMN model library reads an empty attribute as null, and the summary's field takes none.

**Fix.** `Decision.getName` returns the empty string. The ids and names of columns and rules were already treated that way.

**Test.** `DmnCompilerTest.aNameMayBeEmpty`.
