# An index writer outlived its settings

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After two changes of the settings within 100 ms, later changes had no effect, and ended instances got 404.
- **Cause:** The driver clears an interrupt while it loads its native library, so the first writer never stopped.
- **Fix:** The writer's thread loads the library in a task of its own, which is never cancelled.
- **Cost:** None.
- **Test:** Only the reproduction with real nodes: the library loads once per JVM, so a unit test cannot repeat the race.
