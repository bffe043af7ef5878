# Peers logged a cut link after each restart

**Found by** the full-size run of 0.4.0, which had 1,472 such warnings and no cut.

**Cause.** A dead node's links count as cut. When it returns, its links are confirmed one after the other, and the first peer's offer to relay gives every later one a route for a tick or two. Each new route was logged.

**Fix.** The route is still used at once. The warning waits until it has lasted for the timeout of a link, in which the peer has evidently been running.

**Cost.** A real cut is logged after 2.5 s instead of 1.25 s.

**Test.** `LinkCutTest.onlyALastingCutIsLogged`.
