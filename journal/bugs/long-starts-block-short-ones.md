# An importer with long first steps blocked the cheap creations of its process

**Found by** an independent model tester. No release has it.

**Symptom.** Beside 50 threads that each awaited a creation of 0.2 s, 25 to 47% of the cheap creations of the same process were refused, and most of the importer's. 0.4.0 served all.

**Cause.** The gateway queued a process's calls beyond its credit in one FIFO, so cheap calls were served at the rate of the costly ones. It then detected the growth of that queue as an overload.

**Fix.** No call waits there any more. The process's detector takes the calls that the leader holds as its backlog, which clients that await their answers do not grow.
During an overload, a call is refused on arrival if its process has half of the credit. An arrival also ends the detector's window, because calls that share the leader's time are all answered late.

**Failed first.** With the whole credit as the limit, `LongStartTest` had 233 to 281 unfinished starts at the leader, above its bound of 208.

**Cost.** A burst reaches the leader whole, as in 0.4.0. During a real overload of a process, its cheap calls are refused too.

**Test.** `LongStartTest.importerThatAwaitsItsAnswersDelaysNoCheapCreationOfItsProcess`. The script: none of 437 cheap and 200 costly creations failed, and the longest cheap one took 0.4 s.
