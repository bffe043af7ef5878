# A backward step of the clocks lengthened running duration timers

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** All clocks went back by 12 s, 16 s into a timer of 30 s. It fired after 42 s.

**Cause.** Each duration that began before a step back was postponed to its calendar date. That is right only if wrong clocks had been counted as downtime, which was the rule when it was written.
Since [uptimes measure a downtime](../verified-downtime.md), only an unverified one can shorten a duration.

**Fix.** A duration stores the total of unverified downtime at its start, as a lease does. A step back postpones it by at most what has been added since.

Comparing with the partition's total alone needs no field, but one reboot of all machines would bring the bug back for good. It would also end timers early that an older release has shortened without a record.

**Cost.** 3 bytes per duration timer, or up to 8 after an unverified downtime, from feature level 5. Older timers are postponed as before.
A forward jump of both clocks of a partition's only voter counts as elapsed time, and its correction no longer gives that time back to the timers that have not fired.

**Not changed.** A cycle with dates continues from the corrected date, and so repeats the occurrences that it fired by the wrong one. Skipping them would silence a cron timer for a year after an error of a year.

**Test.** `TimerOrderTest.stepBackPostponesADurationOnlyByTheUnverifiedDowntimeWithinIt`.
