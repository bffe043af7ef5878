# In a group of five, an entry could escape all answers of an admission

**Found by** [the model of demotion](../demotion-in-groups-of-five.md), in random walk 368,758. The first 300,000 had passed. It does not depend on demotion, and all releases have it.

**Symptom.** A write is on A, B and C of five replicas. B and C are rolled back. B tells C that it lacks the write, and then receives it from A, so B no longer counts as damaged.
A is rolled back, and tells C that it lacks the write too. C, D and E elect a leader without it. At most two disks were behind at any time.

**Cause.** The safety argument needs one intact holder among the answers, but the answers describe different times, and the damaged set moves. Two rounds did not help, because the second's answers
were not compared with the first's. The refresh of answers after the admission made the window as long as the group had no leader.

| Option | Verdict |
| --- | --- |
| Never lower a reported position | A power loss drops an unsynced tail, which no candidate then has. The group stops |
| Keep the highest position of both rounds | Two more rollbacks defeat it |
| **Repeat rounds until the same incarnations answer twice** | Chosen. Each then ran throughout the instant between the rounds, at which one holder was intact |

A refreshed answer that is lower and comes from another incarnation starts the admission again. An absent replica answers with the nonce of its absence. With one damaged disk at a time, as in a group of three,
the race does not exist; the rule applies there too, and costs a round trip when a peer restarts in the middle.

**Test.** `AdmissionRaceTest` reproduced both forms as diverging replicas; the patches `stable-rounds` and `readmission`.
