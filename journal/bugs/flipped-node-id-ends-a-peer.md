# One flipped bit in `known-processes` ended another node

**Found by** an independent test of 0.4.0.

**Symptom.** After a bit of a node id had flipped in one node's file, a healthy peer exited: "another process has replaced this one".

**Cause.** The file had no checksum. The node took the peer's running process for another node's last one, and announced it as superseded.

**Fix.** From feature level 5, the version line has a CRC-32C. Before that, 0.4.0 must read the file, so only a repeated id is detected.

**Cost.** A new format of the file, which is rewritten when the upgrade is finalized.

**Test.** `KnownProcessFileTest` flips every bit.
