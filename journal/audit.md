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
