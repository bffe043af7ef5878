# On NFS, the lease outlived the fence

**Found by** an independent test of 0.4.0.

**Symptom.** A primary without a control quorum acknowledged calls for 25 s after the promotion.

**Cause.** An NFS client answers from its cache that a name is absent, until the attributes of the directory expire.

**Fix.** `DirectoryStore` opens each directory of the path, which revalidates it, and asks again before it reports an absence. That covers the standby's poll for the next record too.

**Cost.** Up to four further opens for each absent name.

**Test.** `journal/models/lease.py` has the rule. The effect needs a caching file system: a FUSE model of nfs(5) showed it before the fix and not after. No real NFS client was tried.
The simulator now runs the reads of `DirectoryStore` over such a model: `RandomStoreFaultTest.passesSeedsWithCachedReads` detects the removal `store-revalidation`.
