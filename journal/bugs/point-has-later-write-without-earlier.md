# A point had a client's later write without its earlier one

**Found by** an independent test of 0.4.0.

**Symptom.** With one node's link delayed by 0.2 s, a restored point had a creation without the one that the same client had made before it through another gateway.

**Cause.** A checkpoint travels in the metadata and between nodes, but stock clients carry none. Each partition ends the cut when it learns of it.

**A first, wrong argument that no fix exists.** Take partitions P and Q, and a moment at which P has ended the cut and Q has not learned of it. A client's write to P is then outside the cut.
Its next write reaches Q through another gateway, and carries nothing of the first. Q has the same state and inputs as in a run without the first write, and without any cut. So one of three must hold:

| Rule | Consequence |
| --- | --- |
| P answers nothing after the cut until Q has ended it | With the archive, all answers wait for the slowest partition every second, and one without a leader stops all. That breaks the promises that no commit waits for a backup, and that partitions fail independently |
| Q answers nothing until it has asked whether a cut has begun | Each write needs the control group or P, which breaks the same promises |
| Both end the cut at a time that was agreed earlier | Exact only if their clocks differ by less than a client's round trip, about 1 ms. The fault model allows 1 s. And Q must stop answering when it has no schedule, since a cut may have been set |

A restore cannot repair it either: the logs of the two orders of those writes are equal apart from their clocks' times. None of the three was built.

**Its gaps.** A second reader saw that an answer may wait for a bounded time, and that a cut can be abandoned. The third row also confuses calendar clocks with monotonic ones, whose offset a round trip bounds.

**Fix.** From feature level 5, [each cut is announced](../ordered-cuts.md). Partitions run no command from a time before the cut until they learn of its end, and the control leader uses only a cut whose pause all have confirmed.

**Cost.** One pause of about a control commit per cut; the design has the figures. A change of a partition's leader during a cut replaces that cut.

**Limits.** Monotonic clocks whose rates differ by over 0.1%, and feature level 4, have the earlier behaviour.

**Test.** `OrderedCutTest`, `RestorablePointTest.pointHasAClientsEarlierWriteIfItHasTheLaterOne`, and the rule removals `cut-pause` and `cut-confirmation`.
