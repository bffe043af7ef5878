# A timer that was not due blocked the publications for a key

**Found by** an independent test of the first 0.5.0 build. 0.4.0 has no announcements.

**Symptom.** One partition's clock was 10 minutes behind. Its timer of 5 minutes made each publication without a TTL for the announced key time out.

**Cause.** An open that seems old gets a probe only if its channel has a message. An announcement's channel has none, so its due time was taken as it was.

**Fix.** An announcement that seems 2 s old or early always gets a probe. A smaller difference holds a publication at most that much too early, and a queue under overload does not double the announcements.

**Cost.** Such an announcement holds one round trip later.

**Test.** `AnnouncedWaitTest.timerOfAPartitionWhoseClockIsBehindDelaysNoPublicationBeforeItIsDue`.
