# Repairs at their limits timed out when all ran at once

**Open**, as a case of overload by long steps. Found by a test of the limits: three nodes with 64 partitions and the default heap, which shared three cores.

Each of 11 kinds of operation at its limit took at most 4 s alone. A move of 4,900 tasks that wrote about 20 MiB of variables and events succeeded, and one of 31 MiB got 409 and changed nothing.
Then 18 such repairs and 32 batches were sent at once.

| Run | Duration | CPU used, of the available | 504 | Of those, applied |
| --- | --- | --- | --- | --- |
| 1 | 8.6 s | 25.4 of 25.8 s | 0 | |
| 2, on the same nodes | 9.9 s | 29.2 of 29.7 s | 4 | 2 |
| 3, with two repairs of 20 MiB | 10.1 s | 28.8 of 30.3 s | 5 | 4 |

**Cause.** The cores were never idle, and the event loops waited for one longer than they ran: 20 to 30 s against 15 to 20 s. The work exceeds what three cores do within the 9.5 s of a REST call.
It was not run on more cores. A call with 504 ended either applied or with its instance unchanged, and no node exited.

**Not fixed.** A refusal on arrival would need the cost of a repair, which is known only once its instance has been read. A repeat with an `idempotency-key` gets the outcome.
