# A pause of all nodes during an election does not count toward durations (open)

- **Found by** an independent model tester of the core, with `scripts/core/pause-in-transfer-cancels-downtime.py`. It hit in 2 of 13 rounds.
- **Symptom.** In a few partitions, timers were late and messages outlived their TTL, by the length of the pause.
- **Cause.** A sample of a clock is dated by its receipt. Both followers' samples had waited in the new leader's sockets, so they agreed, and its engine started without the downtime.
- **First attempt.** The start waited up to 2 s if the agreed time was behind the leader's own clock. That fixed the test's pause after 250 µs, but not the next, where one old sample gives no agreement.
- **Second attempt.** It waited whenever the majority's time lay between the stored time and the own clock. The pause after 1,500 µs still failed, and
  `ClockErrorTest.newLeaderWithoutAgreementDoesNotCountThatLagEither` found the partition's time 2 s ahead. Early is worse than late, so both attempts were removed.
- **Not tried.** Dating a sample by the request that it answers.
- **Test.** `PauseInElectionTest` is expected to fail.
