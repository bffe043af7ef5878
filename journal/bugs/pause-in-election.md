# A pause of all nodes during an election did not count toward durations

- **Found by** an independent model tester of the core, with `scripts/core/pause-in-transfer-cancels-downtime.py`. It hit in 2 of 13 rounds.
- **Symptom.** In a few partitions, timers were late and messages outlived their TTL, by the length of the pause.
- **Cause.** A sample of a clock was dated by its receipt. Both followers' samples had waited in the new leader's sockets, so they agreed, and its engine started without the downtime.
- **First attempt.** The start waited up to 2 s if the agreed time was behind the leader's own clock. That fixed the test's pause after 250 µs, but not the next, where one old sample gives no agreement.
- **Second attempt.** It waited whenever the majority's time lay between the stored time and the own clock. The pause after 1,500 µs still failed, and
  `ClockErrorTest.newLeaderWithoutAgreementDoesNotCountThatLagEither` found the partition's time 2 s ahead. Early is worse than late, so both attempts were removed.
- **Fix.** Each sample echoes the uptime of the receiver's last one, and expires 2 s after that uptime. One that waited through a pause has thus expired when it is read.
  A new leader without samples of a majority waits up to 2 s for them, not counting its own pauses.
- **Rejected.** Extrapolating a sample from its request. It would overstate a clock by up to the round trip, so the receipt remains the base, and the fix only removes samples.
- **Cost.** About 15 bytes in each node's heartbeat, and a change of the cluster protocol. A leader whose quorum is no majority of the replicas, as after `continue-without`, starts up to 2 s later.
- **Test.** `PauseInElectionTest`.
