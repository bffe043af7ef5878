# One cut link blocked messages, deployments and the leader record

- **Found by** an independent model tester of Raft, with a proxy between real processes.
- **Symptom.** With the link between the control leader and one node cut, the record never showed that node's elections, a quarter of the
  publications got 504, and no deployment finished. Every group had a leader and a connected majority.
- **Cause.** Every sender used only the direct connection. Raft tolerates a cut link, so no leadership moved, and nothing else does.
- **Fix.** `RelayNetwork` lies below all senders. Members exchange link reports every 250 ms; after five without a confirmation, a node sends
  through a member that reaches both ends. A relayed envelope names both processes, and is dropped unless each has verified the other. If a process
  is unknown, the relay dials its recorded address, and the answer passes the same rules as that of an own dial.
- **Options that lost.** Moving leaderships fails for gateways and for two cuts. Relaying all but Raft needs no verification, but then a new or
  restarted replica is never admitted, so a resize waits. A TCP tunnel would keep the identity rules for free, but the simulator could not run it.
- **Cost.** Four small messages a second to each member. A cut stalls its traffic for up to 1.5 s, and then adds a hop and the relay's CPU time.
  A reset does not cross a relay, so the death of a leader behind the cut takes an election timeout to notice.
- **Longer paths.** A route first had one relay, and two nodes that no single member linked waited. Forwarding hop by hop would need a hop limit, and a process check that passes each hop.
  Instead the source wraps the envelope once per relay, and sends checks like any other message. Each route already carried an empty envelope per tick, which is now the link report, so the source
  knows the links of its remote peers. Each relay verifies the source as a target does. The cost is nothing without a cut, and about a tick per hop to find a route. `MissingRelayTest` covers it.
- **Test.** `LinkCutTest`, `DuplicateProcessTest.dialOfAnotherNodeVerifiesAProcessUnlessItsAnswerIsStale`, and the audit's `CUT_LINK_ONE_WAY` and
  `CUT_LINK_BOTH_WAYS`. Five older simulator tests need a cut that separates two nodes, and now drop the link reports.
