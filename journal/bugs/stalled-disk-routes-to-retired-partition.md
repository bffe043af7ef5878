# A node with a stalled disk kept routing to retired partitions

**Found by** an independent tester of the core, with a frozen file system on one of five nodes and a shrink from 4 to 2 partitions.

**Symptom.** 17 to 24 of 40 reads through that node got 503 after 9.5 s, for as long as the stall lasted. A drained node also stayed ready.
In the simulator, the node also refused long polls that found no job, because it awaited the retired partition's confirmation.

**Cause.** `MetadataCopy` publishes a version only after its sync, so the gateway kept the old slot map. In a growth, the former owner of a slot names the new one.
A retired partition has no leader to do so.

**Fix.** Routing is a cache in memory, and needs a version to be committed, not to be on this node's disk. With each tick, `ControlPlane` passes a version that is not yet published
to `GatewayCore.updateRouting`. The gateway keeps the highest index, so the older version that is published after the stall does not revive a partition. The topology answer uses that version too. Replicas and engines still wait for the sync.

**Rejected.** Naming the slot's owner in a `NOT_LEADER` refusal would not help polls, and needs a former replica's node to be up.

**Not changed.** During the stall, the node's health covers the syncs of its log only.

**Cost.** One comparison every 100 ms. No change of format or protocol.

**Tests.** `JavaClientTest.topologyShowsAVersionThatIsNotYetDurable`, `TopologyChangeTest.nodeWithAStalledDiskServesTheSlotsOfARetiredPartition` and `PollAnswerSimulationTest.longPollOfANodeWithAStalledDiskNeedsNoRetiredPartition`.
The script is `scripts/core/stalled-disk-routes-to-retired-partition.py`.
