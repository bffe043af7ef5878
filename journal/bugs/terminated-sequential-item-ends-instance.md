# Terminating one item of a sequential loop terminated the instance

- **Found by** an independent test of 0.4.0.
- **Symptom.** The other nine items never ran.
- **Cause.** The loop had no live child, so it counted as empty.
- **Fix.** That is refused unless the request terminates the loop too. Continuing was rejected, because a move out of the loop would then leave two tokens.
- **Cost.** A move out of a sequential loop needs a termination of the loop's id.
- **Test.** `ModificationTest.sequentialLoopLosesNoItemUnlessItIsTerminatedItself`.
