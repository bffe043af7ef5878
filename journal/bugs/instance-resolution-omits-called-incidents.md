# The resolution of an instance's incidents omitted those of its called instances

- **Found by** an independent test of 0.4.0.
- **Symptom.** The batch completed with 0 items, while the incident search of the same key listed one.
- **Cause.** The route built the filter `processInstanceKey = KEY`.
- **Fix.** From feature level 5 the route sets `includes_called_instances`, and the filter then applies to the nearest caller that it names.
- **Cost.** None.
- **Test.** `BatchTest.resolutionOfAnInstanceIncludesTheInstancesThatItHasCalled`.
