# Clock errors that outlast their correction

## Problem

Partition time was the maximum of everything that the voters' median had ever shown. Two of three clocks an hour ahead for 7 s
stopped all timers, leases and TTLs for an hour, and restarts did not help. A slot move merged times by their maximum, so one partition
that was a year ahead fired the 30-day timers of every partition that it gave a slot to. The simulator skewed one clock only, by design:
the fault model said that two wrong clocks are not tolerated, and nobody asked for how long.

Two separate things were needed: not believing a brief error, and recovering from one that was believed.

## Not believing a step

| Option | Verdict |
| --- | --- |
| The leader compares the median with its monotonic clock | A failover during the error cannot tell it from downtime |
| **Each process filters its own clock** (`WallClock`) | The next leader has been filtering too. Raft and the heartbeats do not change |

The delay is 10 minutes, with no setting: a restart confirms a step. The first version treated both directions alike. A cluster that
started with clocks ahead then kept wrong dates for 10 minutes after NTP had corrected it. Following every backward step at once was the next
guess, and makes `now() + duration("P30D")` wrong during a brief backward error. The rule that remains lets the setting with the
longer history win, for backward steps only, because only a forward step is irreversible.

A suspended machine looks like a forward step, because the monotonic clock stops. `/proc/uptime` includes suspensions, and is read only when
a step is seen. The simulator's leaps of true time became suspensions, so they still expire records in mid-run.

## Recovering

| Option | Verdict |
| --- | --- |
| Let time go back | Every deadline written during the error is a year away. Directories of 0.1.0 are full of those |
| Rewrite the deadlines | A scan of all instances, and a deadline does not say when it was written |
| One offset for the cluster | All partitions must jump to it, which fires their timers and expires their messages |
| One offset per partition | A slot cannot move between partitions with different offsets, so such a cluster could not shrink |
| **One offset per slot** | A few ranges in the partition header, and none until an error is corrected |

Stored deadlines stay as they are, in slot time. Everything that leaves a slot is converted to calendar time: the times in commands
between slots, purge bounds and job deadlines. The exception is a request's issue time. It is part of a record's key, so converting it with an offset that
changed between two attempts would apply a command twice. Responses carry the offsets instead, and the gateway stamps slot time.

The purge watermark may now go back. An engine ignores one that lies in its future: it would otherwise have dropped new signals as
duplicates until the next round.

### Moves

A target whose calendar time is behind the source's gives the slots the difference as an offset. The other direction was harder. The source's
header can be minutes old when it arrives, so a low time in it proves nothing; a first version with a one-minute threshold would have made a
delayed chunk postpone timers for good. The source then measured its lag from the target's acknowledgement, which [missed later steps](bugs/slot-move-skips-time.md).
The target now bounds the header's age by its monotonic clock.

### Timers

An offset alone makes a 30-day timer from before a one-hour error fire an hour early. A timer therefore records its duration and how its due time
relates to the calendar. When it comes due in slot time, it is postponed if it has a fixed date or began before the error. Whether it began
before is decided by the calendar time of the correction, since a start in the future can only come from the error.

An offset can shrink again, after a backward error, and entries that were scheduled with it would be late by the whole error. A calendar timer
in a slot with an offset is therefore checked again after as long as the offset has existed. That costs a logarithmic number of checks in
the days after an error, and none in a slot without an offset.

Messages and leases from before the error are not restored. They last minutes, so an error that matters has already ended them.

## Found by the tests

- The simulator's suspensions shrank offsets. Right after one, the peers' samples are stale, and the time was compared with its last value instead
  of its expected one, so the suspension came back later as a step.
- The audit saw a timer fire 17 ms early with exact clocks. Samples lack their transit time, so 54 ms of delay into the leader made the median
  lag, and it jumped when the delay ended. Keeping the least delayed sample only postpones that. The leader now prefers its own clock
  when it is up to 1 s ahead of the median. The price is that such an error of the leader's clock is followed.

## Backward steps directly after a start

About one seed in 1,000 stepped all clocks back by months, so soon after a restart that the step had the longer history and was followed.
A backward step must now also last 30 s. An error that lasts longer still has the two effects that those seeds showed, and `docs/time.md` lists them.

- `RandomSimulationTest` 20677 at `625ee00`: a record went from a partition with the right calendar to one that had already gone back, and was kept
  for 113 days. Clamping it to the target's time would let a resend apply twice, so the leak stays.
- `ShortLogSimulationTest` 916 at `4e6a13c`: the step came 56 ms after the cluster's creation, and a started message never got its instance. By the log, two partitions took
  their first time from the wrong clocks, so the correction expired their messages. A negative offset would keep durations, but make their date timers late by the whole error.
