# Events had element types in the spelling of the XML

- **Found by** an independent model tester: a search for `type: SERVICE_TASK` found nothing, and the Java client read every type as unknown.
- **Cause.** The engine wrote `serviceTask`. The index's tests use a model of the engine, which wrote what the schema says, and no test of both read the type.
- **Fix.** The event has Zeebe's name.
- **Test.** `HistorySearchTest.showsWhatHappenedToAnEndedInstance`, through the Java client's enum.
