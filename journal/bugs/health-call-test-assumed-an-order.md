# A test of health calls assumed their order

**Found by** CI, where `GrpcMemoryTest.limitsTheOpenHealthCallsOfAConnection` timed out once.

**Cause.** The test starts 20 calls on a new channel, and waits for the refusal of the last. The client queues calls until it is connected, and later ones can overtake that queue.
With random pauses of up to 0.4 ms between the calls, 1 of 150 runs had the calls 14, 0, 1 and 15 to 19 admitted. The server had applied its limit correctly.

**Fix.** The test completes one call first. Its assertions are unchanged.
