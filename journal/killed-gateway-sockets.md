# Closing a killed node's client connections at once

Linux closes a killed process's descriptors after its memory has been freed. The [sentinels](failover-stall.md) hid that from peers, but not from
clients. At scale 1, the load generator left a killed gateway 350 to 370 ms after the signal. Until then a third of all messages and completions
went into its sockets, so no job percentile around a kill could be better, and the time grows with the node's memory.

| Option | Verdict |
| --- | --- |
| A sentinel thread per client connection | Thousands of threads, and the event loop needs the descriptor in the shared table |
| Make a thread with a private table exit last, so that it does the freeing | The order of exits cannot be controlled |
| A child with `CLONE_VM` and `PR_SET_PDEATHSIG` | The signal comes when one thread has exited. The child could leave before the others |
| **A child with `CLONE_VM` that reads a pipe** | The pipe ends exactly when the node's descriptor table is closed, after all threads have let go of the memory |

`clone` passes one argument to the child's function, and the child can run no Java. `fgetc_unlocked` is a blocking read with one argument.

Time from SIGKILL until a client's read ends, for an idle single node, three alternating runs:

| Heap, on huge pages | Before | After |
| --- | --- | --- |
| 1 GiB | 58, 60, 66 ms | 4.8, 5.3, 3.3 ms |
| 4 GiB | 93, 115, 101 ms | 2.8, 3.7, 2.5 ms |

The price is a second process, `memory-holder`, for which `ps` shows the node's command line and resident size. The OOM killer and a kill of the whole
control group end both processes together; peers then wait for the sockets or the election timeout.

## The sentinels crashed nodes

They were first kept for that case. Then two nodes vanished without a log line, a crash report or a kernel message, 63.9 and 64.1 s after their start. Two sentinel
threads that poll once a second make their 127th call then, at which the JDK customizes the method handle. If that needs a class that is not loaded yet, the JVM
reads its module image through a descriptor that the thread has closed. A five-line program confirmed the rest: the process dies of SIGSEGV, silently.

Wrong guesses: a halt whose log line the warm-up's filter had dropped, and another program's kill. No Java code can safely keep running in a thread without
the JVM's descriptors, so the sentinels are deleted. The memory holder's thread runs three native calls in that state, each linked by a dry run, and then parks.
