# A change of replicas from 0.1.0 could give a term two leaders

**Found by** the model of [admission](../admission.md#a-promotion-is-announced-first). Its fix, the announcement, did not cover a joint configuration that 0.1.0 had already appended.

**Symptom.** The joint configuration from ABC to ACD has reached only D. A votes for D, is rolled back, and is admitted by B and C, who know nothing of D. B then elects A, and C elects D in the same term.

**Cause.** A's admission does not query D, so A can vote twice in one term. Two majorities of ABC can have only A in common.

| Option | Verdict |
| --- | --- |
| Refuse such a log at the upgrade | Stored data must open |
| D never campaigns | The group can stop for good: it may need D's vote, and D may have the longest log |
| A also queries the replicas in the control group's record | Its copy is as old as its disk, and a current one would make each reboot wait for the control group |
| **D needs the votes of all outgoing voters** | Chosen. Any other leader of that term needs a majority of them, and fewer than half can forget a vote |

**Fix.** D recognises the case in its own log: its latest configuration is joint and uncommitted, and no earlier one names D. Every later release commits an announcement first, so the rule never applies to its changes.

**Cost.** If an outgoing voter is down, the others elect a leader without D. Where they need D's vote and D's log is longer than theirs, the group waits for that voter or for `continue-without`, which states that no disk is old.

**Test.** `ReplacementTest.forgottenVoteElectsNoSecondLeaderInAChangeWithoutAnAnnouncement`, which the patch `unannounced-candidate` fails with two leaders. As an expected failure it asserted on the way that D is elected; it now asserts that D is not.
`AnnouncementTest.unannouncedChangeServesWithoutTheOutgoingVoter` covers the availability.
