# A costly multi-instance missed the deadline of its creation

**Found by** a rerun of an independent model tester's script, after the fix of [finite work](finite-work-counted-as-endless.md).

**Symptom.** The creation of 300 loop instances, each of which filters 2,000 objects, got status 504 after 10 s. Release 0.2.0 acknowledged it, before its waits existed.

**Cause.** Each pause lasted three times the step's counted work, and began after the step. The step's own time and the wait for the next tick came on top.
The jobs existed after 13.0 and 13.6 s, of which the steps computed for 6 to 7 s on a node without a warm-up.

**Fix.** Up to 50 ms since the end of the previous pause count towards the next. Counted work now gets the documented third of the time, and the jobs exist after 7.7 and 7.9 s.

| Option | Outcome |
| --- | --- |
| No pause while a call waits | Not built. A call waits for nearly every run, so one client could take a whole event loop |
| Pause only for the work on the event loop | Not built. Tasks that are parked for a background thread would fill the window of 16 tasks, and delay other instances' timers |

**Cost.** Where a unit of work takes longer than 25 ns, as in cold code, costly steps take more of the real time than before.

**What remains.** Steps that compute for longer than a call's deadline still outlast it. The error names the instance, and the steps continue.

**Test.** `CostlyStepTest.costlyStepsGetAThirdOfTheTimeWhateverTheirSize`.
