# `ReturningNodeTest` timed out on a busy machine

**Found by** a whole run of the tests.

**Cause.** The test was wrong. It sent about 16 MB at a `snapshot-rate` of 512 KiB, and waited 60 s. A sender yields to slow requests down to an eighth of its rate, at which that takes 250 s.

**Fix.** The rate is 4 MiB, so the slowest transfer is as fast as the fastest was. The data, the writes during the transfer, the timeouts and the assertions are unchanged.

That made the test weaker, since a shorter transfer leaves less time to write. Nothing asserted that the writes exceed `log-retention` (32 MiB): they were 76 MB on three idle cores, but 24 MB beside six busy loops and a build.
The test now asserts it. The rate is 1 MiB, which gave 62 MB beside eight busy loops, and each quarter of the snapshot has its own timeout of 60 s, so that an eighth of the rate still fits.
