# `SlowNodeTest` counted a rebalancing as instability

**Found by** a whole run of the tests, after a change of the engine had shifted the simulator's schedule.

**Symptom.** With lost packets, `slowNodeLeadsNothingUntilItHasRecovered` saw one election in the 25 s that must have none.

**Cause.** The slow node also led the control group, and handed both of its partitions to one peer. The new control leader evened that out 1.35 s later, as it must. The test began its window 1 s after the last handover.

**Fix.** The test now also requires equal shares on the two healthy nodes, within the same 5 s as the handovers. From the handovers on, it permits exactly the elections that this takes. The product is unchanged.

My first replacement only began the window after the balance. A second reader found that leaderships could then flap until it began, and proposed the count.
