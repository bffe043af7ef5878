# Where the time goes at full size, for 0.5.0

## Questions that only separate machines answer

1. At 100,000 to 400,000 messages/s on 48 nodes, calls wait for seconds while the mean node has an idle core. Are the last ones slow machines, busy loops or crowded leaderships?
2. With the fixes of 0.5.0, how long do the population, the growth to 64 partitions, a kill, a return and the index take, beside their limits?

On one machine, 48 nodes share 27 cores and one disk, and are overloaded at 30,000 messages/s. The tail depends on the number of machines, so the smallest cluster that shows it is the real one.
