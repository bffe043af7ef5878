# A kill after the return of a start event dropped the waiting start messages

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** 1,000 start messages waited for their start event. A deployment restored it 23 s before their TTL ended, and was acknowledged. After a kill and an outage beyond the TTL, none had started an instance.

**Cause.** The installation only scheduled a scan of the suspended starts, and the scan compared each expiry with the present. The replacement of start timers also ran after the acknowledgement,
so that [a second deployment could precede it](deployment-cancels-overdue-start-timer.md).

**Fix.** A partition reports an installation, and begins the next, only once the engine has updated the start events of its slots. That does not cover a slot in transit, or an outage before the acknowledgement.
A resumed start therefore counts from the installation, and the purge bound is unknown until the scan has ended.

A further step in the installation would have needed a new stored position. The reported sequence needs none, because the control tier keeps its maximum.

**Cost.** A deployment of a process with start timers takes one more tick and commit, and [one that restores an awaited start event](waiting-start-messages-time-out-deployments.md) takes the scan of the waiting start messages. After a leader change, it waits for the probe of the slots' indexes.

**Limit.** Before the scan has reached a key, a publication for that key judges the waiting messages by the present. The deployment is unacknowledged then, unless the slot was moving.

**Tests.** `StartMessageTest.bufferedMessageStartsAnInstanceIfItsTtlEndsAfterItsStartEventReturns`, `DeploymentInstallerTest.theAcknowledgementAndTheNextDeploymentWaitForTheStartEvents`.
