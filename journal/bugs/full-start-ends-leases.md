# A full start with clocks that were ahead ended leases and backoffs early

- **Found by** independent model testers, as a [remainder of calendar steps](calendar-step-shortens-durations.md#not-fixed). The script is `scripts/core/full-start-ends-lease.py`.
- **Symptom.** A second worker got a job while the first one's timeout was still running.
- **Cause.** No node can tell that error from downtime, and downtime counted toward every duration.
- **Fix.** A late end only delays a job, so downtime counts toward these two only as far as a voter's process has run through it. The partition header sums up the rest
  (`UnverifiedDowntime`). A job stores that sum when its wait begins, and its expiry postpones it by the growth.
  - The target of a slot move takes the larger sum. No wait is postponed beyond the last downtime's end plus its own duration, so a move does not prolong one that began later.
  - A gateway without a replica can outlive the voters, and identifies a lease by its deadline. An offer therefore names the deadline of the push. With the new one, the gateway would return a delivered job.
  - A lease that `failed-node-lease` has shortened is not postponed.
- **Rejected.** The timers' rule, which restores the calendar deadline after a correction: it helps only if the error is smaller than the remaining time, and is corrected in time.
  A sum per slot: its ranges would grow with each resize, and are part of every log entry. Starting each wait anew: a quick restart would repeat a day's backoff.
- **Cost.** After a true full stop, or a restart of an only replica, a lease or backoff lasts for its remaining time, and so ends after the `deadline` that the worker got.
  If a resize follows an outage, one that spans both can last up to its whole duration from that outage's end. A leased job's record grows by 4 to 10 bytes. The new fields are optional;
  a wait that an earlier build began counts all downtime.
- **Test.** `JobClockErrorTest`.
