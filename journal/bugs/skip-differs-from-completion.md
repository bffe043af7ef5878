# A skip dropped or copied a token

- **Found by** an independent test of 0.4.0.
- **Symptom.** A skipped link throw event completed the instance. A skipped or moved deadlocked join kept its tokens, so the steps behind it ran twice. A skipped loop dropped its outputs, and a skipped terminate event terminated nothing.
- **Cause.** A skip only took the node's sequence flows. The element of a deadlocked join is no token.
- **Fix.** `Skips` decides for each kind of element. A selected deadlocked join consumes the tokens that its firing would. Terminate and error end events are refused.
- **Cost.** None.
- **Test.** `ModificationEquivalenceTest`, `ModificationTest.deadlockedJoinGivesUpItsToken` and `skippedLoopKeepsItsOutputsAndOneItemCannotRepeat`.
