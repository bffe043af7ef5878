# Two kinds of consumer kept events that a restore of disks had undone

- **Found by** reading the design of the cursors.
- **Cause.** A cursor has the resolution of a checkpoint, so it said nothing about later events. An export to standard output or Kafka had no cursor but the cluster's, which the restore took back.
- **Fix.** A request has the consumer's last event id of each slot, and those exports keep a state file. See [the lineage](../event-lineage.md#events-beyond-the-cursor).
- **Test.** `EventSimulationTest.consumerWithUndoneEventsLearnsOfARestoreOfAllDisks`, `TrackedSinkTest`, and the rule removal `events-undone-page`.
