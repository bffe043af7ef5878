# `ReturningNodeTest` timed out on a busy machine

**Found by** a whole run of the tests.

**Cause.** The test was wrong. It sent about 16 MB at a `snapshot-rate` of 512 KiB, and waited 60 s. A sender yields to slow requests down to an eighth of its rate, at which that takes 250 s.

**Fix.** The rate is 4 MiB, so the slowest transfer is as fast as the fastest was. The data, the writes during the transfer, the timeouts and the assertions are unchanged.
