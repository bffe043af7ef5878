# A merge discarded the intact file

- **Found by:** an independent test of the fixes.
- **How it showed:** The present index had one altered row. The merge renamed the returned node's intact file to `*.damaged`, and that node deleted the original.
- **Cause:** Every damage during a merge was attributed to its source.
- **Fix:** A failure of the source has its own exception. The damaged file is moved aside, and the other continues.
- **Cost:** None.
- **Test:** `IndexCopyTest.keepsTheIntactFileIfTheMergeFindsAnAlteredRow`.
