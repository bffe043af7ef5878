# Status showed no problem during a cut link

- **Found by** an independent model tester of links, with network namespaces.
- **Symptom.** With one of three links cut, every node reported no problem. The documented rolling restart then stopped the relay, and with it the cluster.
- **Cause.** Since messages are relayed, status queries are too, and nothing else told the operator of the cut.
- **Fix.** Each node's status lists the members to which its direct link does not work. A link is a problem if both ends answer and list each other.
- **Options that lost.** The report of one end, or its routes, would also name a node that has just restarted or resumed. A minimum duration would hide a real cut for that long.
- **Cost.** A few bytes in each status. A cut shows after up to 2.5 s, also after a restart of either end. No metric names it.
- **Test.** `LinkCutTest.statusOfEveryNodeNamesTheCutUntilItHeals` and the two `statusNamesNoCut` tests; `scripts/core/status-omits-cut-link.py`.
  The audit's single-link faults wait for health during the cut, so they now accept the problem for that link, and no other.
