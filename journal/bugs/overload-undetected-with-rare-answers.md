# A slow leader's overload is detected after its calls have timed out

**Found by** a run on 48 nodes at 250,000 messages/s: for 10 s after two leaderships had moved to a busy node, calls waited for over 9 s at their gateways, and 2,237 ended with an unknown outcome.

**Cause, in a model.** Each of 48 gateways has only the least credit at such a leader, and gets its answers in rare batches. The detector took each gap for a stall, and counted 0.25 s of it toward `max-slowdown`.
With gaps of 1.2 s, the 3 s lasted 14 s. That node's samples were lost, so the run does not confirm this.

**Fix.** Only the longest gap of a backlog counts as a stall.

**Cost.** Several stalls without recovery between them count as a slowdown.

**Test.** `OverloadTest.aLeaderThatAnswersInRareBatchesIsOverloadedBeforeCallsTimeOut`.
