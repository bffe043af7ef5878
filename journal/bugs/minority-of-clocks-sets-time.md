# Two wrong clocks of five set a partition's time

## Found by

An independent model tester of client histories.

## Symptom

With five replicas and two clocks 2 hours ahead, a pause of two other nodes fired a timer and expired a message of one hour.

## Cause

`PeerClocks` took the median of the recent samples, and accepted it if one other clock agreed. Two clocks are a majority only of three.

## Fix

A majority of all members, sampled or not, must agree within a second. Otherwise the leader continues by its monotonic clock.

## Cost

A new partition of five replicas starts only when three clocks agree, instead of two.

## Test

`ClockErrorTest.twoWrongClocksOfFiveDoNotSetTheTime`, for clocks that are ahead and behind. Both failed before the fix.
