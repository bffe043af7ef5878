# An independent check of the promises

## Problem

`bench`, `chaos` and the simulator were written with the product and can share its wrong assumptions. The audit was
written from the targets and the user documents alone, without reading those checkers. Product source was read only
to explain a recorded violation.

## Options

| Option | Why not, or why |
| --- | --- |
| A general linearizability search | Needs a model of BPMN execution, and its cost grows with the number of unknown outcomes, which faults produce by the thousand. Not built |
| A count and a checksum per instance | Shows that something is wrong, but not which attempt. With unknown outcomes it has several right values. Not built |
| One token per attempt, appended to a variable | Chosen. The final variables name the attempts that applied, in order, so no check needs a search. "Refused means not applied" becomes checkable even when a retry succeeds |

Instances share no keys, so the history is split into 256 files by instance and checked one file at a time. Measured: 27
bytes per event after compression, and 8.5 s to check 630,000 events on a heavily loaded machine.

`UNAVAILABLE` from the server means "not applied", and the same code from the client library means nothing. Its text is
no reliable guide. The recorder tells them apart by the `content-type` of the trailers, which only a server sends.

## A wrong check

The first two long runs reported 4 of 66,311 leases as handed out before the previous deadline. In partition time none
overlapped: the second lease began 25 to 165 ms after the first one's deadline. The failing comparison was the one in
recorded time, which assumed that a lease begins after its poll was sent.

No document promises that, and it is false. A gateway asks for jobs for all of its workers together, so a poll can get a
job that was leased just before it arrived; here up to 350 ms before, on an overloaded machine. The worker gets that much less than its
timeout, and `deadline` says so correctly.

The replacement bounds a lease's start by the latest attempt that its variables show. That is still independent of the
server's clock, and it also covers streams, for which the time of the call had said almost nothing. The exact comparison of
deadlines is unchanged. Both histories pass when checked again; they were not recorded again.

A third history from the first checker had 2 more such reports, with the same cause.

## A negative control

Planted histories test the checker, but not the recorder. So a real 3-node cluster had all three disks rolled back by 6 s
under load, which is outside the fault model. The audit reported violations of 16 promises, among them 919 lost messages, 92
jobs completed twice and 57 instances that never ended. It reported no lost creation, because it only requires that an acknowledged
instance creates its first job; an instance that is lost later appears as one that never ends.

## Review of the replaced lease check

The replacement was read by someone who had not written it. The comparison of deadlines in partition time is
unchanged and exact. Only the second comparison, in the recorder's time, lost an assumption that the product
never promised: that a lease begins after the poll which receives it. The check is as strict as the promise.

## Signals

An instance that ends can miss a signal that is still in flight, so the last job cannot show what it should have received. The
instances of `signal.bpmn` therefore never end by themselves. The recorder reads each until the signal appears, and cancels it
after a final read. A read that lists the waiting element is what "seen before the broadcast" means.

A catch event in a loop also tests that a new wait does not receive the signal that ended the previous one. Its obligation is weaker,
because an earlier signal with an unknown outcome may end the wait first. The boundary event has no such excuse.

The planted defects are reported. A real control was not: 75 s against a build that still ordered signals and waits by clocks gave 0
violations in 1,291 and 1,295 checks. On loopback with one clock, that build's window is shorter than a read.

## What a status sample shows

Two assumptions about `/status` were wrong, and each produced false reports.

| Assumption | Observation | Now |
| --- | --- | --- |
| `control.leader` is absent without a control quorum | It keeps the last known leader. Restarting five control nodes 12 s apart left the group without a quorum for 15 s, and gave 57 reports of a late record | A sample with the problem "The control group did not answer" is ignored. It no longer ends a mismatch either, which is stricter |
| Every node shows the control group's record | A node that had just resumed from a pause showed term 2, five seconds after others showed term 3 | "Never goes back" is checked on the control leader's answers, and older copies elsewhere are counted |

The promise of 5 s needs a control quorum, so the first change removes no promised case. In the same history, the longest mismatch with a
quorum was 342 ms.

## Review of the two status changes

Both were read by someone who had not written them. Each corrected a real false report, and each exempted more than the promise does.

| Change | What it would have missed | Now |
| --- | --- | --- |
| Ignore samples that the control group did not answer | The promise needs a control *quorum*, not an answer within 500 ms. A control group that has a quorum but hangs, or elects no leader, was exempt for as long as it hung, on the product's own word | A sample also counts if it shows a majority of the control voters up and admitted |
| The same check, from before that change | A new control term restarted the 5 s, although the target includes the loss of the control leader | Only a new partition term, or 3 s without a counted sample, restarts it |
| Judge "never goes back" only on the control leader's answers | Three samples in four or more were not judged. A record that went back in a control election, and was repaired by the next report, was seen only if the leader was asked in between | All samples are judged. Copies are states of one log, so their terms are totally ordered: one lower and one higher term in the same copy is a violation on any node, at any time |

Verdict: the exemption of a merely old copy is right, because the promise is about the record and every node shows its copy. With these three additions, both
checks are as strict as the promises, to the resolution of the samples. Each addition has a planted history. One gap remains: a partition
with a settled leader and no engine looks like an election, and fails only through the recovery checks.

## The cost of recording and checking

At 5,000 messages/s with 334 workers and 48 connections, half of the recorder's CPU time was in the kernel, mostly in waking threads. Measured with
a profiler, in one run each on a shared machine, so the gain is approximate:

| Netty and virtual thread carriers | Cores |
| --- | --- |
| The defaults for 8 cores | 3.5 |
| 2 and 2 | 2.2 |

The launcher uses 3 and 3, which leaves room on slower processors and took 2.1 cores with 200 workers and 3 connections. A
history replicated to 15.2 million events and 10 million
messages takes 318 MB, and its check 19 s on 6 cores with 1.6 GB resident. Recorders share no keys, so each checks its own history.

## A rehearsal on three machines

Three 4-vCPU VMs and one recorder, `b16ee32` with lower JIT trap limits, 5,000 messages/s and 200 workers for 10 minutes. The faults were kills,
pauses, full and one-way cuts, 3% packet loss, a slow disk, clock jumps, erased and restored disks, and power losses of one and of all nodes, with
resizes between 4, 6 and 16 partitions. No node exited or logged an error, and the cluster was healthy at the end. The data directories held
1.3 GiB. **The run is not a pass.** It found two defects of the test, and the recorder was stopped during its drain, so the history lacks its
last buffered events.

### Two leaders took one fault

Each control node asked its own `/status` whether it led, and if so set its clock an hour ahead. The leadership moved during those requests, so
two of three nodes did. That is outside the fault model. I had seen this race while reading the script, and guessed that it was too rare to matter.
But a leadership returns to its preferred node a few seconds after a fault ends, which is when the next fault starts.

| Effect of two clocks that are an hour ahead for 15 s | Measured |
| --- | --- |
| Partition time followed the jump, and then stood still, so no timer fired and no TTL ended | Open instances rose from 2,100 to 11,600 in 160 s, and fell to 2,600 within 20 s after all clocks were set to partition time |
| Buffered messages, message ids and idempotency keys expired at once | 1,043 messages reported lost and 610 applied twice, all in cases that were open at the jump |
| Instances never ended | 66. The histories that I read stop at a job that was leased at the jump; the messages behind it had expired |

With an erased disk instead of a clock, the same race destroys a majority. A node now takes a clock or disk fault only if, 3 s later, no control
node shows a higher term than the one in which it led. Otherwise the fault is logged as skipped. Both nodes may still be killed or paused, which
the fault model allows.

Apart from the report below, no case that ended before the jump had a violation, and no status sample of the whole run had one.

### A second wrong check

One cancelled instance was reported as "seen later". Its deadline shows that the timer's job was leased at least 3 ms before the cancellation was
acknowledged. The job's gateway was just recovering from a cut, and gave it to a poll that was sent 181 ms after the acknowledgement. The completion got
`NOT_FOUND`. The check assumed, as the first lease check had, that a lease begins after its poll.

| Option | Why not, or why |
| --- | --- |
| Lease only for polls that have arrived | No document promises it, and a worker cannot rely on it: the cancellation may as well follow the delivery. It would add a round trip to each poll |
| Ignore deliveries | Misses an engine that keeps leasing the jobs of a cancelled instance, unless a completion succeeds |
| Bound the lease's start by the attempts in its variables | That bound is a whole timer delay too early |
| Also add the partition time since an earlier lease of the instance, from the two deadlines | Chosen. It is exact to a call's latency plus the clock tolerance, and it covers streams, which the old check judged by the time at which they opened |

The replacement no longer reports a polled lease that begins within that margin after the acknowledgement. Planted histories cover a polled lease,
a streamed lease and a read after the cancellation, and the recorded case.

### A scale model of the large run

Twelve nodes and two recorders on six cores of one machine, `fb73c74`, 500 messages/s for 10 minutes, with the same timetable but only its process and disk
faults, and 41 resizes. Both histories pass, also with the new check and a tolerance of 10 ms. No disk fault was skipped for want of a clean status. The longest
mismatch of record and engines was 3.4 s of the 5 s allowed, while all twelve JVMs were starting on those six cores. On the three machines, no mismatch
lasted from one sample to the next.

## Review of the rehearsal's two fixes

Both were read by someone who had not written them, while the final run was recording. The rehearsal's history was no longer available, so the review
of its report rests on the description above.

**The cancellation check: accepted, with a second pass.** The old report broke no promise. The targets, the design and the documents promise that a lease is committed
state and that one completion applies, but not that a cancellation withdraws a job on its way to a worker. That job's completion was rejected. The replacement is sound, and still reports, without any
tolerance, an instance that is both cancelled and completed, and a later read that shows it. For streams it is stricter than the old check.

For polls it is weaker by the clock tolerance, which is 1.1 s in a run with clock faults. The recorder cancels within about 150 ms of the timer, so that tolerance hides exactly
the race that the case provokes. The final histories were therefore also checked with 10 ms, and each report was read.

**One victim per clock or disk fault: accepted.** `/status` takes the control leader and its term from one record, so two nodes that each see themselves as the leader have different terms,
and the older one yields. Both act only if none of the control nodes shows it the newer term 3 s later. That would cause false violations, never a false pass. No limit or load changed.
The review missed the opposite race, in which no node sees itself as the leader. The fault is then omitted without a log line, and only the count of faults shows it.

## The final run on 48 machines

`64c0d02`, 48 nodes on 4-vCPU VMs and six recorders, 21 minutes, one run. **No violation** among 39.5 million messages; record and engines differed for at most 0.4 s.
A resize was in progress in 64% of the status samples. The first power loss of all nodes interrupted one, and the second followed the last. The data directories held at most 1.3 GiB.

- A restarted node now warms up for up to 40 s. Before the run, a disk fault's wait for a healthy cluster was raised from 15 to 40 s. All six disk faults happened.
- One of four clock faults did not happen. It was to set the control leader's clock back, and the nodes were asked in the instant of a leadership transfer.
- **The checker crashed on two of the six histories.** Just after a power loss of all nodes, four samples came from nodes that had no metadata yet and listed no control replicas. With a null check,
  the same six histories were checked again, and the other four results were identical. Such a node reports that it "has not joined a cluster", which misleads for the moment that it lasts.
  Someone who had not written the null check (`3b54bd7`) reviewed it and found it as strict: its test shows that a lag across such a sample is still reported.

| Load and faults applied | 48 nodes | 3 nodes |
| --- | --- | --- |
| Duration, workers | 21 minutes, 2,004 | 10 minutes, 200 |
| Messages offered per second; acknowledged in all | 30,000; 39,540,210 | 5,000; 3,069,157 |
| Resizes | 43, between 16, 32 and 64 partitions | 27, between 4, 6 and 16 partitions |
| SIGKILL; SIGTERM; pauses of 8 s | 6; 1; 4 | 3; 1; 2 |
| Power losses of one node; of all nodes | 12; 2 | 4; 1 |
| Erased disks; restored disks | 3; 3 | 2; 1 |
| Full cuts; one-way cuts, for 7 or 12 s | 9; 5 | 5; 3 |
| 3% packet loss; a slow disk, for 25 s | 2; 2 | 1; 1 |
| One clock wrong by an hour, for 15 s | 3 of 4 planned | 1 of 2 planned |

In both runs, the control leader was among the victims of signals, erased and restored disks, and wrong clocks. Cuts and power losses visited every control node.
In each, one clock fault was skipped because the control leadership moved at that moment. On 3 nodes, that was the only forward jump.

### The second pass, with a tolerance of 10 ms

It gave five reports, none during a clock fault. In each case, two deadlines of the instance were further apart than the two deliveries.

| Report | Partition time gained on the recorder's clock | Reading |
| --- | --- | --- |
| Leased after the cancellation, 3 of 50,008 | 31 to 40 ms in 11 to 15 s | False: the job reached its worker 1 to 4 ms *before* the acknowledgement |
| The same, 1 | 46 ms in 9 s | The job arrived 0.8 ms after the acknowledgement, which is less than a commit takes |
| Leased before the previous deadline, 1 of 5.2 million | 36 ms in 10 s | The second lease began 10 ms after the first one's deadline in partition time, which is the promise |

All four completions after a cancellation got `NOT_FOUND`. The likely cause is that the VMs' clocks differ by tens of milliseconds, and a slot that moves or gets a new leader follows other clocks. That was not proven.
The default of 10 ms suits only one machine.

## The final run on three machines

`64c0d02` with the checker of `3b54bd7`, three 4-vCPU VMs and one recorder, 10 minutes, one run. **No violation**, also with a tolerance of 10 ms. No node exited or logged an error.

The forward clock jump was skipped: its victim led the control group in term 15, and 3 s later the term was 16. So this run had only a backward jump, and forward jumps of this commit were checked only on 48 machines.
In both runs the omitted fault was the one 5 s after the end of the slow disk, when a leadership returns to its preferred node. A later timetable should leave more time there.

## Why the audit missed lost and overtaken messages

The runs above found nothing in a build in which a targeted test lost 100 of 100 acknowledged messages. The volume was irrelevant, for three reasons.

| Reason | Detail |
| --- | --- |
| No answer depended on a wait in another slot | Every message that had to arrive had a TTL of 10 minutes, and its loop waited again later. Nothing competed with it: no boundary event, no timer, no correlation and no search. A late subscription only delayed the result |
| The checker encoded the design, not the promise | "A read sees every acknowledged command" was checked for completions and variables, and left out messages, whose delivery the design made asynchronous. The final variables cannot show *when* a message took effect |
| Clients were never faster than the cluster | No fault delayed a link between nodes alone, and clients paused between calls |

### Race cases

| Option | Why not, or why |
| --- | --- |
| One script per known defect | Finds those defects, and none of their neighbors. Not built |
| Random calls on one small model, and a search for a linearization | Chosen. It was rejected above for its cost with unknown outcomes. But the tokens name the path that the instance took, so the search only has to place about 25 calls on a known path. An unconfirmed command without a token is left out. Checking 640,000 events takes a few seconds |

The specification is one record of about 100 lines. Timers are steps that may happen at any time from their due time on.

Against `3867a14`, 90 s with link delays, a slow node and resizes gave violations in 510 of 1,591 race cases, and none in any older check:

| First call that no order explains | Cases |
| --- | --- |
| A publication with TTL 0, typically lost | 74 |
| A buffered publication, typically overtaken | 34 |
| A correlation | 88 |
| A search | 85 |
| A read, job or completion | 228 |
| An acknowledged instance with an unpaired surrogate in its key did not exist | 1 |

### Links

Nodes dial each other at their recorded addresses, so a proxy in front of a node cannot tell who is calling. Network namespaces can, but need root.
Instead each JVM has a hosts file that resolves a peer's name to an address of the proxy that only this pair uses.

The first run lost a paused node to SIGHUP, which the kernel sends to an orphaned process group with a stopped member. Nodes now start with `setsid`.

### What it found in the held effects

| Report | Cases | Verdict |
| --- | --- | --- |
| A timer of 8 s fired 17 ms early with exact clocks, after a link delay of 54 ms ended | 1 of 282 | A defect. Clock samples were old by their transit time, so the partition's time lagged and then jumped. Fixed in `45c7df4` |
| A search by key found an instance that did not wait for that key | 71 of 5,494 searches | Intended for the main key, and contrary to "affects only speed". The documents now state it, and the check requires that hit |
| A job showed more steps than the last read, with which it overlapped | 2 of about 7,000 | A defect of the checker, which took the last read as the end. It now checks every job, also those after that read |
| A user task with a timer of 414 ms was visible for less than that | 1 of about 7,000 | Its step was held, and the timer counts from the commit. No shown step was missed, and the timer was not early for the command. The check had assumed more than is promised, and now counts from the sending of the call |
| A message with TTL 0 was acknowledged, and applied later. In between, a correlation got `NOT_FOUND` or a read showed the instance before that wait | 7 of 11,664 in `e34ed0f`, all while nodes restarted | A defect. The start time of a late subscription lets it match a message that has already been dropped. One of the histories has a single client |
| Nothing served 30 s after one node restarted while another had been down for 20 s | Each time | The documented price of admission. It misses the target of 10 s until a group demotes its silent voter |
| 87 of 256 probe keys failed for 15 to 26 s, mostly with `RESOURCE_EXHAUSTED` from the healthy gateways | Once, in `e19c51c` | Open. All nodes had restarted without a warm-up during a resize, and the links into one were then cut. The machine had a load of about 100 on 32 cores. The cause is not proven |

### After the fixes

Three runs of 8 minutes on `c69b959` and three of 10 minutes on `a507c97` found no wrong answer, so the late message with TTL 0 is gone. A restart while another node is down passed in the five runs that had it.
Three of the six missed the 15 s limit on progress (16.5, 15.0 and 18.5 s), each after `ROLL_BACK_AND_KILL_ALL` during a resize from 2 to 11 partitions. Probes could not connect
for 5 s, and then timed out or were refused as overload. Cold JVMs that share 8 vCPUs with the recorder are the likely cause; it was not profiled.

### How strict the timer bound can be

Counting from the sending of the call alone accepted a timer that fired directly after a read had shown the previous stage. The first bound, the last call
of any kind in the order, is unsound: a step commits, and starts its timers, before other slots register its waits. Until then those slots answer
publications, correlations and empty searches as before the step, and so may a rejection of a stale key. Those calls precede the step in the order but follow its commit.

A read, a job, a search by instance, a confirmed hit and every earlier step are served by the settled instance, so the next commit follows them. The bound
is now the latest of those, the sending of the call, and the sending of a buffered message that began the stage.

## Power loss, an upgrade and a higher rate

The table reader, value compression, file snapshots and the direct log were new, and a default audit writes too little to flush often. Each run had three nodes on one VM with 8 vCPUs.

| Run | Commit | Acknowledged messages | Result |
| --- | --- | --- | --- |
| Defaults, seeds 11 to 13, 10 minutes | `ce5d215e` | 941,201 | No violation. One key was unusable for 14.6 s after `WIPE_AND_KILL_ALL` |
| `--rate 2000`, 16 MiB of state memory, 128 MiB of log, all faults, 39 snapshots | `6c9555e8` | 1,335,301 | No wrong answer. 24 misses of the progress limit, up to 21 s |
| The same with only restarts of all nodes, 11 in 5 minutes | `f401bf79` | 452,892 | No wrong answer. 199 misses, up to 29 s, although starved slots have a reserve |
| The same seed on the code before those changes, 7 restarts | `8cfbb0ce` | 705,032 | No wrong answer. 10 misses, up to 15.0 s |
| Defaults, seeds 4 and 5, 8 minutes | `53f94f81` | 513,911 | No wrong answer. Seed 5 had 17 misses, up to 17 s |
| 7 power losses of all nodes, `--rate 2500`, 24 MiB, the recorder on another VM | `6c9555e8` | 1,367,277 | No violation. The VM keeps direct writes, so this tests the table files and not a torn log |
| 0.1.0 for 135 s, a full stop, and then the new build, `--rate 1500` | `f401bf79` | 455,476 | 52 violations, all in the 165 race cases that began under 0.1.0, which fails them. None in any other case |

### What the review found

| Subject | Verdict |
| --- | --- |
| The call shedder ran before the token check | A defect: a call with a wrong token got `RESOURCE_EXHAUSTED` and counted as demand. Fixed |
| `consumedBy` before the step has settled | A client that waits for it and then publishes with TTL 0 to the next key loses that message. The channel cannot know that an instance in another slot has settled, so the guarantees now name the consequence |
| Order across more than 128 names in another slot | 129 names are out of order. A limit of 256 ordered 253 names, but 200 buffered messages then took 555,000 slot commands and 96 s in the in-memory cluster, and names of 1 KiB would exceed a transaction's size. 128 names already take 139,000 commands. Not changed |
| Waits of one step in several transactions | Ordered in all trials: up to 250 names for the main key and 100 for another |
| Direct evaluation of FEEL | 295,267 results with further values and forms agreed with the library |
| The retry in `CorrelationPropertyTest` | With one held answer in 37 dropped, the old and the new test both fail 19 of 25 seeds |
| `CrossSlotMessageTest` | 7 of 8 tests fail without `response-waits` and `publication-waits`, so its link delays still have their effect |

## The results that the guarantees of release 0.3.0 gave

The [audit](../docs/audit.md) shares no code with the product or its other checkers. `bin/audit local --duration 14m` on commit `2e3977e1` found **no violation**.
It ran three nodes and the recorder on 8 vCPUs, under 29 resizes and 33 faults of all 20 kinds. The longest time for which a key was unusable was 5.0 s.
A run of 12 minutes on `55689339` had no violation either, and reached 11.0 s.
[Further runs](#power-loss-an-upgrade-and-a-higher-rate) covered power losses and the upgrade from 0.1.0. Earlier code has also been
[audited on 48 nodes](#the-final-run-on-48-machines), but without the checks of cross-slot races, which it fails.

**With less CPU, it fails its time limits.** After a restart of all nodes, the cold nodes can refuse a key as overload for longer than 15 s. A run of `9d28b70c` on 4 vCPUs reached 32 s, and had no other violation.
The latest run, of `c2111538` on 8 vCPUs of an overloaded machine, reached 36 s and failed 357 of those 46,690 checks. One restart beside a failed node also took over 10 s to serve, 7.5 s of it for the process's start. All other checks passed.

The run of `2e3977e1` checked:

| Promise | Operations checked | Violations |
| --- | --- | --- |
| An acknowledged creation survives | 17,008 | 0 |
| A creation starts at most one instance | 13,131 | 0 |
| An acknowledged message correlates | 443,862 | 0 |
| A message correlates at most once | 444,436 | 0 |
| Messages of one name and key correlate in order | 444,039 | 0 |
| A feed publishes the messages of one key in the order sent | 25,160 | 0 |
| A repeated messageId has no effect | 35,108 | 0 |
| An expired message does not correlate | 334 | 0 |
| A wait that was seen before a broadcast receives it | 2,962 | 0 |
| An instance receives a signal at most once | 6,066 | 0 |
| A wait that begins after a signal's acknowledgement does not receive it | 2,954 | 0 |
| An acknowledged deployment is the latest version everywhere | 2,683 | 0 |
| An acknowledged completion survives | 46,521 | 0 |
| A job completes at most once | 58,230 | 0 |
| Acknowledged variables survive | 12,824 | 0 |
| An instance is cancelled or completes, never both | 562 | 0 |
| A refused or rejected attempt is not applied | 26,155 | 0 |
| A repeated idempotency key gets the first result and has no effect | 26,416 | 0 |
| Each step creates exactly one job | 58,239 | 0 |
| A job is not handed out before its deadline or after its completion | 59,323 | 0 |
| Jobs and reads show only state that is never undone | 70,592 | 0 |
| A read sees every acknowledged command | 30,610 | 0 |
| A rejection is true of the current state | 36,121 | 0 |
| A timer never fires early | 6,126 | 0 |
| A timer fires exactly once | 6,126 | 0 |
| A creation with result returns its instance's final variables | 1,519 | 0 |
| Every acknowledged instance reaches its end | 28,406 | 0 |
| A message with TTL 0 reaches exactly the wait that is open | 61,950 | 0 |
| No later completion, message or timer overtakes an acknowledged message | 31,127 | 0 |
| A correlation succeeds exactly if the instance waits | 35,823 | 0 |
| A search by key or by instance shows the current waits | 66,012 | 0 |
| Reads, jobs and completions agree with one order of an instance's steps | 134,498 | 0 |
| A key with other bytes matches nothing | 8,685 | 0 |
| Default Java workers run a job once within its timeout | 3,460 | 0 |
| Default Java workers get a job within 30 s while no node fails | 3,460 | 0 |
| A key serves within 15 s while all partitions have a healthy majority | 69,579 | 0 |
| A partition has one engine and one recorded leader per term | 25,138 | 0 |
| Record and engines match within 5 s of an election | 12,325 | 0 |
| The leader record never goes back | 12,772 | 0 |
| The cluster is healthy when the recording ends | 1 | 0 |
| The recorder could process every response | 1 | 0 |
| The cluster becomes healthy after a fault, without an operator | 62 | 0 |

## 0.5.0

Three runs, each on five cores of a busy machine.

| Commit | Run | Result |
| --- | --- | --- |
| `2664b9ff0` | Three nodes at the default load, 23 faults of 21 kinds, 15 resizes | No violation |
| `03d8013b` | The same load, from the real 0.4.0: three upgrades, a rollback, an upgrade and the finalization between faults, with the archive | No loss or wrong answer. **It failed twice.** After kills of all nodes, 204 probes found a key unusable for 15 to 20 s, which is the known cold start. And the audit's own delays kept a node degraded beside a cut link, so it waited for health in vain ([changed](weakened-tests.md)) |
| `dae0b71f` | Six nodes in three zones at 150 messages/s, the other seven faults, with the archive | No violation |

The second run was not repeated.
