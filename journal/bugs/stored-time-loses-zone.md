# A stored time lost its zone id

**Found by** a model tester who replayed issues of Camunda's tracker.

**Symptom.** `time("17:00:00@Europe/Berlin")` was stored as `17:00:00+01:00`. Combined with a day in July, it was an hour late.

**Cause.** ISO 8601 has no time with a zone id, so the library's ISO form drops it.

**Fix.** Such a time is stored in FEEL's form. A round trip of about 60 values of all temporal types then showed three more that the conversion functions did not restore:

| Value | Problem |
| --- | --- |
| The time of a date and time in summer | FEEL's form implies the standard offset, so the obvious fix alone would have moved this value by an hour |
| An offset with seconds, as of Berlin before 1893 | The library writes it, and reads it as null |
| A year above 9999 | The same |

The first gets its offset before the zone id. `TemporalText` reads all three if the library refuses a text, and only if writing the value gives that same text, so no other input changes its result.
Durations, dates and local values were already restored. Functions and intervals have no JSON form and stay null.

**Test.** `StoredValueTest`, with every zone id of the JDK.
