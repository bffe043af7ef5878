# Downtime counts only once it is verified

## Problem

A majority that started together with clocks that were ahead looked like downtime: timers fired and messages expired.
[The earlier argument](bugs/calendar-step-shortens-durations.md#not-fixed) that no rule can help is right for its inputs, the disks and the wall clocks:
a stop of 1 h, and a stop of 1 s with clocks 1 h ahead, give equal ones. A fix needs another input, and has to wait where there is none.

## Measuring a downtime

| Option | Verdict |
| --- | --- |
| The wall clock of a process that knew the last leader, as before | It misses every full stop. It is no measurement either: a process that had long been wrong vouched for its own error, so it could only limit an ordinary failover |
| The last uptime and wall clock in the node's tmpfs token | It needs a tmpfs that outlives the process, which a container often lacks. It dates the end of a process, not the partition's stored time, so the terms and vote responses would have stayed |
| **The offset of the calendar time to each machine's uptime, in the partition's log** | Chosen |

Each clock sample carries the kernel's boot id and the uptime, which includes suspensions and does not start again with a process.
The leader stores `calendar time - uptime` per replica, in a record of its own that changes only after a reboot, a step, or 100 ms of drift.
In the header it would have added about 55 bytes to every entry. Any later leader gets the calendar time from any machine that has not rebooted.
This replaced the witnesses, their field in vote responses, the header's term, the 30 s of an "ordinary failover", and the survivor's data age.

- **Two sources.** A clock source can jump, so the downtime is the smaller of the measurement and what a majority of clocks shows.
  I first let a majority of measurements count alone, so that clocks that are behind would no longer cancel an outage. On one node that trusts
  one uptime, which a time namespace or a restored container can shift forward. Late is better than early, so it stayed as it was.
- **The offset is a lower bound**, by the sample's round trip. It is replaced only if a sample contradicts it, so a slow link does not worsen it.
- **A measurement outranks a kernel's report**, because a time server can be wrong.
- **Leases now count a measured downtime**, as they counted one that a process had run through.

## After a reboot of all machines

A majority's kernels, or an operator, must vouch for the clocks.

- The test is the error bound of `adjtimex`, not `STA_UNSYNC`, which a time service also leaves set to keep the kernel from writing the hardware clock.
- The process's clock need not be the kernel's: libfaketime and the tests' agent shift it. So the time that `adjtimex` returns must match it, and the node must not be ignoring a step.
- The first version waited only if the clocks showed a downtime. But a machine without a hardware clock resumes from its stop, which cancelled the outage, so that expired messages correlated. Every unmeasured start now waits.
- A node usually starts before its time service has set the clock. It would ignore that step for 10 minutes, and the partition would wait as long. So it follows the step at once if its own setting is young and was never verified.
- A confirmation belongs to a setting of the clock in one process. It is not stored, so a wait that is interrupted verifies nothing.
- The synchronized case was not run against a real time service. It is tested with a constructed kernel state and in the simulator; the real call is tested for its layout.

## A stored time that was wrong

After such a reboot, and in a restore, the clocks show the downtime plus any lag of the stored time. The first rule subtracted each positive offset, and counted nothing after an unconfirmed time. Both [omitted real downtime](bugs/restore-omits-downtime.md).

| Option | Verdict |
| --- | --- |
| Count the whole difference | Clocks that went back by 50 s and returned at the reboot would end timers and TTLs 50 s early. That is a loss, which is worse than the omission |
| Take a step back as right once it has lasted 10 minutes | The same loss for any longer error, and a threshold without evidence |
| **Store what the leader knows: the size of a suspected lag, and whether verified clocks have shown the time since its step back** | Chosen. `StoredTimeLag` applies both for reboots and restores |

[A later fix](bugs/confirmed-step-back-counts-as-downtime.md) removes the verification of a step back: no step back counts as downtime.

For a time without agreement, I first meant to store the distance to the latest clock. One clock that is a year ahead would then refute a real lag of a minute. The uptimes measure that lag exactly.

A standby has a further input: a sealed header was written between its promotion's start and its finish. [A time outside that](bugs/switch-counts-clock-error-as-downtime.md) shows that the clocks differ.

## Dates

With the measurement alone, durations were right, but the calendar followed the clocks at once, and fired date timers. A restart bypasses the 10 minutes for which
a process ignores a step. So the partition now applies the same rule: it follows a step forward only if a majority's clocks have lasted that long, or are verified.
With a time service, a rolling restart still confirms a correction. Without one, the command does.

A partition without slots has nothing to measure against, and follows the clocks. Starting it from the purge watermark instead would put it in 1970 in a young cluster.
It goes back when its first slots come from a partition that ignores the step. The random seeds 9 and 60 with `START_AHEAD` showed its refusals with the wrong time.
They end no timer and no TTL, so in runs with that fault the invariant checks only batches with a final answer.

## Serving meanwhile

| Option | Verdict |
| --- | --- |
| Serve, and add the downtime at its confirmation | Every duration that began meanwhile would end early by it |
| Serve, and never add it | A message that has expired correlates, a completion overtakes an overdue deadline, and `now()` is behind, so that dates computed from it are due early |
| Serve only queries | An instance is shown before timers that may be overdue, which is allowed, but searches of messages need the time, and an engine that runs without commands is a second mode for every background task |
| **The partition waits** | Chosen. The control group, `status` and each partition with a measurement serve |

## What no system can fix

- Kernels or an operator that vouch for wrong clocks after a reboot of all machines: the two histories above again have equal inputs.
- A forward jump of both clocks of a partition's only voter has the readings of a pause of that length.
- A step back that nothing has verified, and then a reboot of all or a restore: the correction of clocks that were ahead by X with a downtime D has the readings of an error of -X with a downtime D - X.
- Clocks that were all behind before a reboot of all, a restore or a failover, and that nothing had contradicted.
- A step that lasts has the readings of a correction of clocks that were behind, which dates must follow.

## Cost

11 bytes per clock sample, one call of `adjtimex` for each, and a third record that a new leader reads. Data of release 0.3.0 has no offsets, so its first start needs the kernels or the command.

## Tests

`VerifiedTimeTest`, the fault `START_AHEAD`, `KernelClockTest` and `ClusterCommandTest`. The patches `verified-downtime`, `measured-downtime`, `uptime-second-source`, `unverified-step`, `first-slots-step` and `boot-id` remove the rules.

As a check for needless waits, 200 seeds also ran with kernels that are unsynchronized until their first reboot. None waited for ever. Six moved the time ahead, all after a reboot during `START_AHEAD`,
where that variant's kernels vouch for wrong clocks, which the fault model excludes.
