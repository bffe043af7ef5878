# Three values changed their meaning

**Found by** reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After the mapping `a = decimal(1.5, 2)`, `string(a)` in the next mapping gave "1.5", where one expression gives "1.50" | A number passed between mappings as JSON, which has no trailing zeros | If a mapping calls `string()`, earlier numbers keep their scale. An inexact result stays rounded | `VariableMappingsTest` |
| A zero duration of years and months was stored as `P0D`, which reads back as days and time, and so compares with no number of months | Java's text for a zero period | It is stored as `P0M` | `VariableMappingsTest` |
| The cron range `7-7` fired every day | As a start, Sunday's 7 became 0 | A range whose ends are the same is one value | `TimerScheduleTest` |

A stored number still has no trailing zeros, so a later element sees 1.5. So does a later mapping, if the number is inside a computed list or context.

**Cost.** In mappings that call `string()`, a computed number that a later one reads is evaluated twice.
