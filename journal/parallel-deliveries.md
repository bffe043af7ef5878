# Buffered messages for many competing waits

## Problem

20,000 instances that begin to wait for one key in another slot took its buffered messages at 180 to 330 a second, while the node was two thirds idle.
A channel had one pending delivery per process, so each wait cost two commits in series. The second wait's message is known only from the first one's answer: a loop takes several, and a wait that has ended takes none.

## Options

| Option | Decision |
| --- | --- |
| Send the second message to the second wait at once | No. A loop would lose its position. A subscriber that a late open has recreated returns its message after later ones were applied, so one instance could see them out of order |
| The compiler marks the waits that take exactly one message | It needs a reachability rule for each element type, and still a probe against recreated subscribers |
| An instance passes the rest of a batch on to the next | One commit per wait instead of two |
| Commands within one partition skip the commit | Gains one hop in as many as there are partitions, and a report would no longer prove a commit, which [early answers](early-answers.md) need |
| **Trials: the instance executes the delivery, discards it, and reports whether its wait would end** | Built. It needs no knowledge of the model, and is also the probe |

The outcome of a trial holds because an unsettled instance applies nothing but buffered messages, and a trial passes only if no other of its waits is undrained.
Trials are sent once, outside the outbox. A wait without a passed trial gets an ordinary delivery when it is first, so losing one costs only time. They begin only after a wait has ended with one message, so a loop that
takes whole batches causes none.

**Wrong guess.** With one window of 32 trials, a round took two round trips: the last delivery's answer arrived just before the answers to the next trials, which had left with it. Trials now run two windows ahead.

## Measurements

In the engine's test cluster, 1,000 waits take under 50 round trips instead of 1,000. On one node with 4 partitions and 4 cores of a busy machine, 20,000 instances whose timers were due at once had their messages
after 16 s instead of 60, in one run each. That includes the timers, the opens and the worker's polls. No publication for another key failed, or took over 0.3 s.

`ParallelDeliveryTest` compares 100 waits that take one to three messages each with the serial result, under loss, duplication, new terms and a small budget. 100 seeds passed, and all 12 of the suite fail if every trial passes.

## Limits

- An instance with several undrained waits, such as a parallel multi-instance on one key, still takes a round trip per wait. One wait's step can end the others, so their trials are not independent.
- An outcome that depends on `now()` or a random number can differ from its trial. That wait then misses its turn for further messages. None is lost or repeated.
