# A shortage of CPU delayed the demotion

**Found by** an independent model tester, who paused the survivors for 60 of every 100 ms, as an exhausted CPU quota does.

**Symptom.** A dead node was still a voter after 14 s, so a restart of a second node stopped all keys. On shared cores the documented 9 s were up to 20.9 s.

**Cause.** `PeerHealth` counted 180 ticks, and each delay of the event loop delays all later ticks.

**Fix.** It reads the monotonic clock, and [also requires an election timeout of ticks](../demotion-in-groups-of-five.md#the-timeout-follows-the-clock).

**Test.** `DemotionTest.shortageOfCpuDoesNotDelayTheDemotion` and `pauseOfAllNodesDemotesNoRunningVoter`; the patches `demotion-clock` and `demotion-after-pause`.
