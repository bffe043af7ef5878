# Waiting start messages made unrelated deployments time out

**Found by** an independent test of [the fix for dropped start messages](restored-start-event-drops-message.md). No release has it.

**Symptom.** With 15,000 start messages that waited for their event in one partition, each deployment of another process took 1.6 s instead of 0.02 s. Of 10 concurrent ones, 5 got 504.

**Cause.** Every installation scheduled a scan of all suspended starts, and that fix made the acknowledgement and the next installation wait for the scan.

**Fix.** The leader keeps the set of awaited start events (process id and message name) in memory. A new entry adds its event, and so does the scan that each acquired slot already gets.
An installation schedules a scan only if a new latest version has one of those events. While the set is incomplete, the pending scan compares the remaining entries with the new version.

Scanning after every added message start event needs no set, but the first deployment of any process with such an event would still wait.

**Cost.** One set element per awaited event. An element can outlast its entries, which costs one needless scan when that event is next added.

**Limit.** A deployment that restores an awaited event scans the entries of all events, and later deployments wait behind it. So does the first deployment after a leader change, until the scan of the acquired slots has ended.

**Tests.** `StartMessageTest.onlyTheReturnOfAnAwaitedStartEventDelaysADeployment`, `startEventThatReturnsBeforeTheScanOfAnAcquiredSlotStartsItsMessage`.
