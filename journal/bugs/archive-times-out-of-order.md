# A restore to a time ended too early after a clock error

Found by `RandomArchiveTest`, seed 168, which restarts a majority with clocks nine months ahead.

**Symptom.** `restore --time` selected a point 7 s before the requested time, although the archive had one at that time. It printed the earlier time.

**Cause.** A record had the control group's agreed clock, and the search for a time is binary. Two records from the future ended it.

**Fix.** A record's time is at most that of the partitions' first entries after the cut. Their time does not follow a step that nothing has verified. Clamping each time to the one before
it would have kept the wrong one for nine months. `ArchiveTest.restoreToATimePassesRecordsFromClocksThatWereAhead` failed without it, until [the search learned of steps](late-clock-makes-restore-pass-its-time.md).
