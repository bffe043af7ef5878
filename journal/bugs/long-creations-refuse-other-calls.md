# A surge of long creations refuses other calls

**Found by** an independent test of the credit per process, which caused it. No release has it.

**Symptom.** During a surge of long creations, about 80% of each burst of 60 other calls was refused.

**Cause.** The waiting creations counted as the partition's backlog, and an overloaded partition queues no burst. My test had sent the other calls one at a time, within the credit.

**Fix.** Each limited process has its own overload detector, and the partition's does not see its calls.

**Test.** `LongStartTest.surgeCausesNoRefusalOfOtherCallsBeyondTheCredit`.
