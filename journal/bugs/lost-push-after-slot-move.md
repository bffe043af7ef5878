# A lost push stayed leased after its slot had moved

**Found by** an independent model tester of client histories.

**Symptom.** Jobs whose pushes were lost in a cut link waited for their whole timeout if a resize moved them meanwhile, and their gateway got no further worker.

**Cause.** Only the gateway can say that a push did not arrive, and it is asked when it registers with the lease's partition. An idle gateway registers only where it had demand.

**Fix.** A leader that finds leases of a gateway pings it every second, also without a registration, until it has settled the offers or the leases are due. The ping makes it register.
Keeping all of a gateway's sessions active while one is unsettled was rejected: it may learn of the new partition only later.

**Cost.** One message per second and partition to a failed node, until its leases are due.

**Test.** `PollAnswerSimulationTest.gatewayWithoutWorkersReturnsALostPushToTheNewOwnerOfItsSlot`.
