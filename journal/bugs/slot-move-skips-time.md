# A slot move turned a step of the calendar into elapsed time

- **Found by** an independent model tester of client histories, with `move-from-unconfirmed-time-expires-messages.py` and `clock-correction-in-resize-expires-messages.py` in `scripts/history/`.
- **Symptom.** Clocks were corrected forward during a resize. Messages in the moved slots expired, and timers fired early.
- **Cause.** The target counted its lead as elapsed, less a lag that the source had measured by comparing calendars. The source measured none without agreeing clocks,
  without an acknowledgement, or if the step came after the last one.
- **Fix.** The target bounds the age of the source's header by its own monotonic clock, and counts no more than that. Each acknowledgement carries a reading, which the source
  shifts to the instant of its header and returns. A reading of another term bounds nothing, so a header that is more than 2 s behind then waits for a resend.
- **Rejected.** Continuing a slot at exactly the header's time: an outage of the target during a move would prolong each TTL.
- **Cost.** One more resend, up to 1 s, if the target changes its leader beside such a header.
- **A delayed acknowledgement** at first still counted as elapsed if the calendars differed. From feature level 5, the chunk also has the header's age by the source's clock, which is a lower bound.
  Unless that explains the header's time, the target waits for a resend whose bounds are within 2 s. Released slots therefore stay unavailable while each chunk takes over 2 s,
  or each round trip if the calendars differ. See `MovedSlotTimeTest.delayOfTheLastAcknowledgementIsNoElapsedTime`.
- **Limit.** Differences of up to 2 s still count as elapsed, because agreeing clocks have them.
- **Test.** `ClockErrorTest.durationsContinueWhileTheLastChunkOfAMoveIsDelayed`.
- **The last move.** Another independent model tester found that a source's new leader did not count released copies as slots, and so gave them no offset
  (`scripts/core/emptied-source-counts-clock-step.py`). It now does; see `durationsContinueInASourceThatHasReleasedItsLastSlots`.
