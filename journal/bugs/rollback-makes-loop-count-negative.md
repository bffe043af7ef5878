# After a rollback, a loop's statistics were negative

**Found by** an independent test of the upgrade from 0.4.0. No release has it.

**Cause.** The fix that omits a loop's body from the statistics removed it from the stored totals. After a rollback, 0.4.0 subtracted it again when the instance ended.

**Fix.** The totals keep the meaning of 0.4.0. The bodies also have negative totals under the negated definition key, which only this release reads.

**Test.** `IndexRecoveryContract.totalsOfADefinitionIncludeTheBodiesOfLoops`.
