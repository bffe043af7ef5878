# Samples that waited through a short pause shortened durations

**Found by** a recorded history of clients under pauses of all nodes: after a pause of 1.9 s, a message's date preceded its call by 1.5 s.

**Cause.** The followers' answers had waited in the leader's queue. A sample lacks its transit time, so both were behind by the pause, and agreed with each other. The leader's own clock replaces the median only within 1 s,
and a sample expires only after 2 s. The time stood still until fresh samples came, and then jumped. A timer or TTL that began meanwhile ended early by that jump.

**Fix.** A sample has a lower and an upper bound. The time continues by the monotonic clock as long as that stays within the bounds of a majority. The same rule covers [a small jump of the leader's clock](leader-clock-source-jump.md).

**Wrong guesses.** Three earlier attempts did not reproduce it, nor did my first. A follower sends samples only as answers, so one must be in transit when the leader stops; the test makes the round trip longer than the heartbeat interval.
Setting aside every gap of over 1 s, as for longer pauses, was the first candidate. It was not built: it misses a link that is slow by that much, and makes more stalls wait.

**Limit.** A leader whose term starts from such samples has no earlier time to continue, and can still begin behind.

**Test.** `UndetectedClockErrorTest.durationThatBeginsAfterAShortPauseOfAllNodesIsNotShortened`.
