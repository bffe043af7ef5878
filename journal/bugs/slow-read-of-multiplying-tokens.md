# A slow read of an instance whose tokens multiply (not reproduced)

**Found by** one earlier observation: a read took 5.5 s on an overloaded machine.

**Attempt.** One node on four busy cores ran a loop whose parallel gateway doubles its tokens. The job completion that entered it took 6.7 s, until the loop
counted as endless. In the next 40 s, 76 reads took at most 0.22 s, and the cancellation 0.02 s. Other requests of the slot were not measured.

**Likely cause.** Until a loop counts as endless, its instance is unsettled, and a read waits like any input. That wait is needed, or a read could show half of a
finite step. Nothing was changed.
