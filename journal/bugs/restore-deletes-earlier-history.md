# After a restore, the export to PostgreSQL deleted history from before the backup

- **Found by:** an independent test of 0.4.0.
- **How it showed:** Five approvals from before the backup were deleted, because their instances had ended after it.
- **Cause:** An instance row whose last change followed the cut was deleted with all rows of the instance. A snapshot or a migration is such a change too.
- **Fix:** Such an instance is opened again if it has any row up to the cut, and so are elements and jobs, for their activation times. The snapshots then rewrite them, or the end of the repair deletes them.
- **Cost:** While `is_resynchronizing` is 1, the tables can show undone elements and jobs as open.
- **Test:** `IndexRecoveryContract.keepsWhatPrecedesTheCutOfARestore`, on SQLite and PostgreSQL.
