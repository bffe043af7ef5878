# A paused index kept its disk nearly full

**Found by** an independent test of 0.4.0.

**Symptom.** With no running instance and expired events, every creation was refused for good.

**Cause.** The index paused on a nearly full disk, the cluster retained the events that it had not read, and those kept the disk nearly full.

**Fix.** The index reads on down to half of the reserve, and acknowledges at once while any disk is nearly full. Below that it pauses, and deletes its consumer record only if the retained events are what keeps it paused.
Ignoring the cursor of a paused index would have been simpler, but would have cost the history of ended instances at each brief shortage.

**Cost.** The index may use half of the reserve. Below that, it can get a gap.

**Test.** `IndexSpaceTest`.
