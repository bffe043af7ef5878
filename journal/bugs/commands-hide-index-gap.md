# The commands hid the index's gaps

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After a gap or a deletion by the retention, `instance list`, `get` and `history` said that nothing matched, or that the index was complete.
- **Cause:** None of them read `hasGap` or `truncatedUntil`.
- **Fix:** All three, and the 404 of REST, name both.
- **Cost:** None.
- **Test:** `InstanceListCommandTest`
