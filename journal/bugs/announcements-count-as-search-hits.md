# A search by key took announcements for waits

**Found by** an independent test of 302ab78a9. No release has it.

**Symptoms.** The search omitted a waiting instance that also had 150 timers before waits for that key. A timer that was due in a day made the search fail while that timer's partition was down.

**Cause.** `KeySearch` made a hit of each [announcement](message-without-ttl-misses-overdue-timer.md), which the instance's partition had to refute. They also filled a hit's 100 subscriptions.

**Fix.** The search skips them. A spilled subscriber's record has no channel name, so an announcement stores its root instance's key as the called instance's, which no wait does.
The announcements of one root's called instances therefore queue by due time too, and no longer by key.

**Cost.** One more key in each announcement's record. Announcements exist only from feature level 5.

**Tests.** `AnnouncedWaitTest.searchHitHasOnlyTheWaitAmongSpilledAnnouncements` and `announcementIsNoWaitAndEndsWithItsInstance`.
