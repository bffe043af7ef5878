# A primary without its mount served again after 30 minutes

**Found by** an independent test of 0.4.0.

**Symptom.** It served beside its promoted standby, and archived to its local disk.

**Cause.** The chain after a gap wrote a new marker into the empty mount point, and any marker proved the location.

**Fix.** Only an archive's first chain creates the marker. From level 5 it has a random number, whose digest the metadata stores, so a schedule that is set again over the empty directory cannot imitate the store either. Backups to the archive's location need the marker too.

**Cost.** An archive whose directory was deleted no longer begins again by itself. A renewal takes three reads instead of two.

**Test.** `LeaseTest.emptyMountPointRenewsNoLease`.
