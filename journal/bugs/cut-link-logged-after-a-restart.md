# Peers logged a cut link after each restart

**Found by** the full-size run of 0.4.0, which had 1,472 such warnings and no cut.

**Cause.** A dead node's links count as cut. When it returns, its links are confirmed one after the other, and the first peer's offer to relay gives every later one a route for a tick or two. Each new route was logged.

**Fix.** The route is still used at once. The warning waits until it has lasted for the timeout of a link, in which the peer has evidently been running.

**Cost.** A real cut is logged after 2.5 s instead of 1.25 s.

**Test.** `LinkCutTest.onlyALastingCutIsLogged`.

## Again on busy machines

The next full-size run had 152 such warnings, all around nine restarts. The routes were real: a restarted node had a working link to some peers within 0.5 s of listening, and to the last one only after up to 3.6 s. In three restarts the node itself logged the same links, and every route ended by itself.
The worst node lost a quarter to a half of its processor time to the hypervisor meanwhile, and had no collection pause above 73 ms. The logs do not show which step was slow: the cold handshakes, or the synced write of `known-processes` that precedes a new process's first message.

A longer delay would only move the limit. Logging only links that have worked since the peer's start would hide a firewall that was wrong from the start.

**Fix.** The two cases are now separate. A link that has worked with the peer's process is logged as before. One that has not gets the 5 s that the transport allows a handshake, so a wrong firewall is still logged, after about 6 s.
`status` lists such a link from 1.25 s on, as before, because a stop during that time would be unsafe.

**Test.** `LinkCutTest.slowConnectionAfterARestartIsNotLoggedAsACut` and `linkThatNeverWorksAfterARestartIsLogged`.
