# The first of several called instances queued last

**Found by** an independent test through REST, without any fault.

**Symptom.** A parallel multi-instance called three instances that waited for one name and key in another slot. The messages 1, 2 and 3 gave the outputs `[3,1,2]`. With the main key, and on 0.3.0, they gave `[1,2,3]`.

**Cause.** Waits that began at one time queued in the order in which their opens arrived. The first called instance opened alone, each further one as a set, and sets were sent first.
Sending them last would have hidden it only until an open was delayed. My first fix compared keys only for equal times, and failed on seed 1: a wait's start includes its open's transit.

**Fix.** The waits of one instance's called instances queue by their keys. An open that is alone becomes a set as soon as it has a sibling, also one of another called instance, so that no buffered message is applied before all are registered.

**Not changed.** The waits within one process, which a set registers in order. Comparing their keys too raised a cold registration of 600 from under 20 reruns to 34.

**Beyond 16 others.** An open that was repeated after more than 16 others on each side of its position went to the end of the queue. With 100 called instances and a fifth of the commands lost, 6 did.
The other calls of the same root instance no longer count toward that limit, so it changes only a cost: such an open reads one subscriber per call that it passes.
Registering the calls strictly in order was not built: each lost open would stop all later ones until its resend.

**Tests.** `CompetingCallTest` compares the main key with another one, under loss, delays and small budgets. 300 seeds passed. `KeyOrderLimitTest.manyCalledInstancesKeepTheirOrderWhenOpensAreLost`.
