# A list omitted a record and its replacement, and an instance hid its incident

**Found by** reading the code (the list, see [successions](../successions.md)), and an independent tester of the operator's tools (the incident).

**Symptom.** In a slot with a large step or a background removal, a list could show neither a user task nor the one that replaced it. `hasIncident` was false
if the incident was beyond the instance's 200th element.

**Cause.** The gateway waited for the step and dropped the records that had ended, but kept the rest of a scan from before the step. The flag came from the listed elements.
Also, a root instance's markers for a step and for a removal had one key, so the end of either deleted both.

**Fix.** `RecordListings` repeats a scan until it shows no unsettled step and each of its records is live or was known to have ended before the scan. A step's marker has a
key of its own. A view that may omit elements, and has no incident, is completed from the instance's list of incidents, and read again in case the instance has ended.

Comparing two consecutive scans was rejected: two large steps in a row defeat it. A counter of incidents in each instance would be absent from stored instances.

**Cost.** A list that meets a marker scans at least twice if a record has ended. While a large scope of a running instance is being removed, it may repeat until the removal ends, and fail with
`UNAVAILABLE` at its timeout. A cancelled instance needs two scans. Reading an instance with 200 or more elements takes three calls and a scan of its slot's incidents.

**Test.** `RecordListingsTest` and `ListedRecordTest`.
