# No goodput behind a long queue at the leader

**Found** on 48 machines. One leader had a queue of 3 s, from 23,000 commands between slots, which no credit bounds. Half of the gateways then had no successful call to that partition for minutes.

**Cause.** A backlog skipped a call only if it had less than 0.3 s left, the longest wait that credit permits. So each call was sent with 0.3 s left, and expired in the leader's queue.
Without an answer, the overload detector never advanced, and the backlog stayed 10 s long.

**Fix.** The margin is twice the time that recent attempts have spent in flight, answered or not. It doubles while they expire, up to half of a call's timeout.

**Test.** `CapacityLossTest.callsSucceedAtALeaderWithALongQueue`. Five versions of it passed without the fix: with one slot, fresh calls overtake the backlog, and a fake leader that answers expired calls keeps raising the credit.
