# After the loss of the archive's marker, a planned switch stopped both clusters

**Found by** `RandomStoreFaultTest.passesSeedsWithDamageToAnExistingObject`, in 9 of its first 1,000 seeds. The earlier test damaged only new objects. No release has the bug.

**Symptom.** The marker was damaged, and a planned switch followed. The primary read the fence, but could not archive its last cut. With a lease, the damage alone stopped the primary.

**Cause.** The marker tells the store from an empty mount point, and nothing ever wrote it again.

**Fix.** If the store has the chain's last two records, the control leader writes a new marker, reads it between two reads of those records, and commits its id. One record would not do: an empty mount point can take one.
A refusal of the switch would have covered neither the lease nor a damage after the fence.

**Cost.** The archive stands still for up to 10 s, which a lease outlasts. During an outage of the store, one more read every 10 s.

**Test.** `StandbyDamageTest.plannedSwitchEndsAfterADamageOfTheMarker`. `LeaseTest.emptyMountPointRenewsNoLease` covers the other side.
