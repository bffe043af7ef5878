# A replaced process voted again

- **Found by** reading the code, and reproduced in two ways by an independent model tester of Raft.
- **Symptom.** A process that had hung while another took its place was accepted again, still admitted, and elected a leader without acknowledged instances.
- **Cause.** Peers used a new process before they had stored it, so a crash made them forget the replacement. A failed write was not repeated. And a process
  at another address never superseded its predecessor, so `node move` and a move back revived it.
- **Fix.** A connection carries no message until `known-processes` names its process; each attempt repeats a failed write. A process at the address that
  the cluster has recorded supersedes its predecessor at any address.
- **Wrong guess.** Superseding at every new address lets a copy end its original: an empty node, or one with a wrong `members`, dials addresses that
  the cluster has not recorded. Superseding when the metadata shows the move leaves a gap between two files.
- **Cost.** One file write with two syncs before the first message to each new process. A node whose disk is stalled does not connect to a restarted peer.
  A damaged file is still ignored: it counts as a damaged disk, and the peers send their lists.
- **Test.** `DuplicateProcessTest.newProcessReceivesNothingUntilItIsStored`, `processThatAMoveHasReplacedIsNotAcceptedWhenTheNodeMovesBack`.
