# Some S3 servers refused every deletion of a backup

**Found by** an independent test of 0.4.0.

**Symptom.** Expired backups stayed, and the store grew.

**Cause.** The SDK sends a CRC32 with DeleteObjects, and those servers require `Content-MD5`.

**Fix.** The SDK's `LegacyMd5Plugin` adds it.

**Cost.** None.

**Test.** `S3RequestTest`.
