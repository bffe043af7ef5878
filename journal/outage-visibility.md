# Making an outage visible

## Problem

With one of three nodes killed and a second restarted, no engine ran. Topology said `leader/healthy`, the survivor was ready and
`member_up` was 1. All of them read the control group's records, and that group had stopped too. The alert on the sum of
`engine_slots` was an empty vector, and so never fired.

## Options

| Source | Why not |
| --- | --- |
| The control leader's view, in its heartbeat answers | Absent in the outage that matters. Its silence proves nothing either, because partitions serve without it |
| The local replicas | A node of a large cluster hosts few partitions, or none |
| The gateway's failed requests | A node that a load balancer has removed gets none, and would never return |
| A status query per health check | Takes 500 ms while a node is down, and lets a caller without a token cause traffic to all nodes |
| Each node announces its engines to all members (chosen) | One small message per pair of nodes and second |

## Readiness

A load balancer removes unready nodes. If one partition without an engine made nodes unready, it would remove all of them, and
a partial outage would become total. A node is therefore unready only if it reaches no engine at all, where removal loses nothing.

Topology fails in that case, because a client's health check may look only at whether brokers are listed.

## Connections

At 1,024 descriptors, idle connections stopped a node at its next metadata write. A plain limit would let idle connections lock
out everyone, and an idle timeout only shortens that. So at the limit a new connection replaces the longest idle one. Idle means
no call in progress: a job stream is silent for minutes, while an unused HTTP/2 connection answers pings.
