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
- **Small differences.** A lead of the target of up to 2 s at first counted as elapsed: with 900 ms, a timer of 30 s fired after 29.12 s. A measured lag of over 100 ms now becomes an offset, and no later change of offsets removes it as a residue.
  Cost: after such a move, the target reads the slots' timers once, and its responses carry the offset. See `UndetectedClockErrorTest.movedTimersFireOnTimeDespiteTheTargetsLead`.
- **Tried: an offset for every difference,** in both directions. The timer fired after 30.02 s, and the tests of clocks and 12 seeds passed. It is not kept: clocks that differ by a few milliseconds would leave an offset at each move,
  and a slot's calendar would go back when it leaves a partition that is slightly ahead.
- **Limit.** A lead of the target counts as elapsed up to 100 ms plus the last round trip, or up to 2 s if it changes its leader at that moment. A source that is up to 2 s ahead advances the target's calendar, which then stands still. The target's timers in that interval fire early (by reading).
- **Test.** `ClockErrorTest.durationsContinueWhileTheLastChunkOfAMoveIsDelayed`.
- **The last move.** Another independent model tester found that a source's new leader did not count released copies as slots, and so gave them no offset
  (`scripts/core/emptied-source-counts-clock-step.py`). It now does; see `durationsContinueInASourceThatHasReleasedItsLastSlots`.
