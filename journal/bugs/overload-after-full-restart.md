# Keys are refused for over 15 s after all nodes restart (open)

- **Found by** the audit, in earlier runs.
- **Reproduced** with `bin/audit local --duration 130s --faults KILL_ALL,ROLL_BACK_AND_KILL_ALL,RESTART_WHILE_DOWN --seed 5`, with three nodes and the
  recorder on four cores of a busy machine. After the one `KILL_ALL`, 225 progress checks failed, by up to 32 s. No answer was wrong.
- **Timeline of one key**, from the kill: the nodes listen after 9 s and all replicas are admitted after 13 s. Its probes cannot connect for 17 s, and then
  time out or are refused as overload until 39 s. Open instances grew from 1,219 to 2,035.
- **Likely cause.** The clients' backlog meets three cold JVMs that share their cores. One of the three gateways got none of this key's probes, although it
  listened. The recorder's `Gateways.reportFailure` resets the reconnection backoff only after a pause between failures, and the probes leave none, so the
  recorder probably overstates the outage. Neither cause was profiled.
- **A second run**, of 16 minutes with all faults on the same four cores, failed 291 of 66,018 progress checks, by up to 32 s. It refuted the guess about the recorder: the probes
  reached all three gateways within 11 s of the kill, and all three refused them as overload for the next 24 s.
- **Not fixed.** A third run served 130 to 300 calls/s for its first 15 s, against about 3,000 waiting callers. No order of admission serves them all in time.
- **Test.** `OverloadTest.everyKeyServesWithinFifteenSecondsBesideABacklogAtAColdLeader` is expected to fail. It models a cold node as a low service rate.

## Starvation

That run also showed faults of the gateway, which are fixed.

**Causes.** After 3 s every slot was starved, so the reserve went to the next arrival, and a slot could miss it any number of times. At the least credit of 8, rounding gave creations the
same limit as messages. The gates gave gRPC publications half of the reserve that REST calls and correlations got, so those could take all of it. Refusals before an overload's detection did not count.

**Fix.** Only slots with three quarters of the longest wait use the reserve. While it is exhausted, no other call may queue, and a creation needs a gateway without calls at that leader. The gates and the core have one reserve.

| Longest wait | Before | Prototype | The fix |
| --- | --- | --- | --- |
| `SlotStarvationTest`, with none, half and all of the publishers behind the gates | 27, 45 and 28 s | | 15.0, 13.5 and 14.3 s |
| `bin/audit local --duration 100s --faults KILL_ALL --seed 5` on four busy cores, per restart, from a probe's last failed connection | 25, 24 and 34 s | 17, 19 and 25 s | 21, 25 and 27 s |
| The median there | 18, 18 and 17 s | 9, 13 and 16 s | 17, 17 and 17 s |
| Failed progress checks in that run | 430 | 213 | 586 |

These single audits show no gain from the fix. The first two had a further restart, which the next kill interrupted.

**Failed attempt.** The prototype counted refused creations as starved slots. They then kept each other out for 30 s after the load had ended.

**Cost.** While messages alone exceed the capacity, nearly all creations are refused. Throughput under overload was not measured again on real processes.

## Rules that were considered and not built

| Rule | Why not |
| --- | --- |
| Admit a key that has been refused for 15 s, whatever the load | At 130 to 300 calls/s, 3,000 callers need 10 to 23 s. Their calls would time out with an unknown outcome instead of being refused |
| Refuse on arrival whenever a leader has no credit, so that no refusal comes after 2 to 4 s | On arrival, an overload looks like an election or a short stall, whose calls must wait and succeed |
