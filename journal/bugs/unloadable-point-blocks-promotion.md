# A damaged or expired log stopped a promotion, and a planned one both clusters

**Found by** an independent test of 0.4.0.

**Symptom.** The standby waited for the file without end, and ignored a newer backup.

**Cause.** The point ran ahead to files that nobody had read, and became final before it was loaded.

**Fix.** The point moves only to files that the control leader has read, and is final only once loaded. A planned switch is refused before a known obstacle. After the fence the standby asks the primary for a backup, which counts as sealed if its headers are. See [the design](../store-safety.md).

**Cost.** A standby reads the archive twice.

**Test.** The first four of `StandbyDamageTest`, and `RandomStoreFaultTest`.
