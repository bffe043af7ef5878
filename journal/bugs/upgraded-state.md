# State of 0.1.0 gave wrong answers after the upgrade

**Found by** an independent model tester of operators' tools. Each cause is a field that 0.1.0 did not store.

| Symptom | Missing field | Fix |
| --- | --- | --- |
| A query omitted variables of 2 KB beside ones of 3 MB, and took over 9 s for 3,900 variables of 1 KB | A large variable's size | Another thread measures all such records in one pass, and keeps only the sizes. The usual selection and prefetch follow |
| Timers fired 58 minutes early after 0.1.0 had once run with a clock that was ahead | A timer's wait, and whether it names dates | Both are derived from the timer's definition, if its slot time comes before its calendar time. The review of date timers derives the latter too |
| Buffered messages expired without being counted | A channel's first unconsumed position | It is the highest cursor of the channel's groups |

**Rejected.** Prefetching variables in small batches: each may have 4 MiB, so 3,900 of them would still restart the transaction 650 times.

**Cost.** Such variables are read twice, until a change of their scope stores the sizes.

**Limits.** A computed duration is evaluated with the current variables. If those have shortened it, a timer from before a clock error can still look like one from
the error. If the evaluation fails, the timer waits for its calendar time.

**Tests.** `StoredInstanceTest`, on a state that release 0.1.0 wrote.
