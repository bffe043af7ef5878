# Readiness, and the check before a stop

## Problem

`/health/ready` answered two questions: "may a load balancer send calls here?" and "may the next node restart?". For the second, a starting node waited until all its groups had a leader.
With one group stopped, [no restarted node became ready](bugs/serving-nodes-stay-unready.md) although all keys served. It was also a poor answer to the second: it stays 200 while a zone is down.

## Readiness

| Option | Verdict |
| --- | --- |
| Ready as soon as the gateway reaches an engine | True, since any node routes any call. But the released manual's rolling restart waits only for readiness, and would stop a second voter before the first has caught up |
| Skip a group that has no leader and a node down | Keeps that restart exactly as it was. Misses a group that waits for a confirmation while all nodes run |
| Skip a group whose local replica knows no leader | That is true of every replica just after its start |
| **Skip a group that no node has led for 3 s** | Chosen. In a rolling restart the other voters lead, so the node waits as before. It replaces the special case of an empty partition |

The nodes already announced their engines. They now add the groups that they lead, because the control group has no engine, and a leader that still applies its log is not an outage.
The 3 s count from the first announcement of a peer. From the start of the process, a node that connects slowly would take every group for leaderless.

`chaos`, the audit and `local start` read `status`, not readiness, so they did not change.

## `can-stop`

It is a function of the same view as `status`, so the command, the HTTP path and a rolling restart of whole zones share it. It uses each leader's configuration and Raft's own quorum arithmetic:
the record lists demoted replicas too, and three voters of five replicas all form the quorum.

| Impairment of another voter | Evidence |
| --- | --- |
| Down, demoted, not admitted, behind | Its replica's status, or none |
| Stalled disk | Its health. An idle replica stays caught up |
| In its own planned stop | A new flag in its status |
| Reachable only through the node that is to stop | The cut links that the nodes report |

A group without a leader refuses every stop, also of a node that it does not use. The HTTP path needs the monitor token, because each call queries all nodes.
Not built: a lock. It would need the control group and an expiry, and a planned stop already waits for a pending demotion.

`StopCheckTest` kills a node whenever the check permits it, without waiting for the previous one, and requires a leader of every group each time.
