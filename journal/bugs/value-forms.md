# Two values changed their meaning

**Found by** reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A zero duration of years and months was stored as `P0D`, which reads back as days and time, and so compares with no number of months | Java's text for a zero period | It is stored as `P0M` | `VariableMappingsTest` |
| The cron range `7-7` fired every day | As a start, Sunday's 7 became 0 | A range whose ends are the same is one value | `TimerScheduleTest` |

**Undone.** After the mapping `a = decimal(1.5, 2)`, `string(a)` in the next mapping gives "1.5", where one expression gives "1.50". Keeping the scale between mappings
made `string(10 / 0.5)` "2E+1" instead of "20", and so changed the correlation keys of running models, as an independent model tester of the engine found. A mapping now
reads a number as it is stored, like a later element.

**Cost.** None.
