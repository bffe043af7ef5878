# A failure beside a drain stalled a resize

**Found by** seed 2317 of `RandomSimulationTest`.

**Symptom.** A resize from 2 to 5 partitions on four nodes stopped at 4 partitions, although three nodes ran.

**Cause.** One node began to drain just as another failed for good. The drain could not end, and the fifth partition needed three nodes that were up and not draining.
The replacement of a leaderless partition, which the log showed last, had worked.

**Fix.** In a running resize, a draining node takes a new partition if too few others are up. A new resize is still refused then, and a drained node, which may be switched off, takes nothing.

**Cost.** That drain has more replicas to move once a node returns.

**Test.** `ResizePacingTest.drainingNodeTakesNewPartitionsOnlyWhileTooFewOthersAreUp`.
