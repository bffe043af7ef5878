# Where the time goes

## Questions that only separate machines answer

1. With a real round trip, a disk per node and a state that exceeds the page cache, in which stage does a request wait, and what do 48 nodes spend their CPU on?
2. How long do the population and the growth to 64 partitions take at 200 million instances, and which machines end last?
3. Do two zones carry peak season when the third falls silent, and what happens to the index and the events at that size?

On one machine, 48 nodes share 27 cores and one disk, and hold 200,000 instances. The smallest cluster with the real ratio of gateways to partitions is the real one.
