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
- **Not fixed.** Elections and admission are not the delay. No change to the overload gate was tried.
- **Test.** `OverloadTest.everyKeyServesWithinFifteenSecondsBesideABacklogAtAColdLeader` is expected to fail. It models a cold node as a low service rate.
