# Elections under overload without a fault

**Found by** the project's capacity runs: one of three at 90,000 messages/s had 12 elections. An independent test of 0.4.0 guessed the cause.

**Reproduced** with `relay` at twice the capacity on three nodes of one core with 16 partitions: also 12 elections. The index's node had a delay of 74 ms and was degraded for 1 s. Its six leaderships left, and returned after 10 s.
Goodput fell from 7,200 to 5,500 messages/s meanwhile.

**Cause.** The index's writer takes a core, so that node's loops lag four times as much as its peers'. The policy took the peers for fast, although they were overloaded too.

**Fix.** While its gateway finds most partitions overloaded, a node is degraded only above four times their queueing delay, which is 400 ms.

**Not built.** A writer that pauses under overload. The index already falls behind at high rates, and its events then expire.

**Cost.** A smaller fault that begins during an overload moves no leadership until the overload ends. A node without clients does not see the overload, and is judged as before.

**Result.** Five minutes of `relay` at three times the capacity, with retrying clients and a kill, had no election except for that kill and its return. While the population was created, without refusals, the same node was still degraded once, at 50 ms.

**Test.** `HealthPolicyTest`.
