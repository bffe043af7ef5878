# A clock correction dropped thrown signals and start messages

**Found by** an independent model tester of histories.

**Symptom.** When clocks that were 10 minutes ahead were corrected, 20 of 1,042 acknowledged start messages without a key started nothing, and five throw events
completed although their signal was never published.

**Cause.** Such a start travels as a signal. A signal far below the purge watermark counted as a late duplicate, and was acknowledged. Partitions follow a step at
different moments, so for a few seconds every signal from a corrected partition looked that old.

**Fix.** Only the log entry is evidence of a publication. A signal below the watermark gets no answer. A real duplicate has no sender that waits, and any
other is resent until the watermark has followed the correction.

**Cost.** These signals and starts wait for that time.

**Test.** `SignalTest.signalAndStartBelowTheWatermarkAreResentAndNotAcknowledged`.
