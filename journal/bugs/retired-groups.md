# Retired groups stay in the metadata

- **Found by** [reading the code](../catch-up.md#suspicions).
- **Symptom.** Each partition that a shrink removes leaves its record, with three assignments, in every node's metadata.
- **Cause.** The record is the tombstone that makes a returning or restored disk [delete its replica](../admission.md#except-for-a-retired-group). Such a disk can be of any age.
- **Not fixed, and no change was tried.** Clearing the assignments would keep a wiped former host from answering that the group is retired. Treating each absent id below the highest as retired
  would work, but changes the replica lifecycle, the routing table, the gateway's job sessions and the choice of new ids.
- **Test.** `ResizeTest.repeatedResizesDoNotGrowTheMetadata` is expected to fail.
