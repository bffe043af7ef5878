# The Helm chart

## Problem

Kubernetes restarts, moves and replaces processes by its own rules. They must not make a node trust an old disk, create a second cluster, or stop a quorum.
No container engine was available, so each choice also had to be testable without one.

## Updates

| Option | Verdict |
| --- | --- |
| `RollingUpdate` with `OrderedReady` | No node becomes ready alone, so the second pod would never start |
| `RollingUpdate` with `Parallel` | **Stops a quorum.** With pod 0 unready and the budget at 0 disruptions, the controller of 1.34.3 deleted pod 2. It waits only for pods that it has updated |
| The same, with `can-stop` in `preStop` | The pod is killed after the grace period anyway. At an uninstallation, the slower pods would wait for all of it |
| One StatefulSet per zone | The zone would be a constant, but Helm updates all of them at once |
| An operator | A second program to release, with permanent rights |
| **`OnDelete`, and a job that runs `can-stop` and evicts** | Chosen. It can wait for any time before it touches a pod. The cost: `kubectl rollout restart` does nothing |

- The job evicts instead of deleting. `can-stop` [reserves nothing](readiness-and-stop-check.md), and the disruption budget is the lock against a concurrent drain.
- It is no hook. Helm ends a hook at its timeout, and with `--wait` starts it only once the pods are ready, which a repair never reaches. Its name is a hash of the values.
- A pod whose container is not running is deleted without a check. Otherwise no upgrade could repair a cluster that a misspelt setting keeps from starting.
  A container in a crash loop loses its token that way, which can cost availability but no data.
- Settings are variables of the pod template. In a ConfigMap, a faulty or newer setting would reach the old pods at their next container restart. Only `members` is in one, so that growth restarts nothing.
- The budget allows one pod. A zone's pods could often go together, but a budget cannot express that.

## The freshness token

| Location | Container restart | New pod | Verdict |
| --- | --- | --- | --- |
| The data volume | Kept | Kept, and restored with a snapshot | Unsafe; the node refuses it |
| The container's `/dev/shm` | Depends on the runtime | Lost | No promise |
| A `hostPath` in `/run` | Kept | Kept on the same machine | Forbidden by the `restricted` profile. Tokens stay behind on machines that a pod has left, which is [the one case that no node can detect](freshness-token.md#what-no-node-can-detect) |
| **An `emptyDir` in memory** | Kept | Lost | Chosen |

Each planned update therefore needs the answers of all other voters. `can-stop` has just seen them.
All pods of a node have the same host name and paths, so a node does not recognise a move, and `cluster confirm --disks` does not ask for `--moved-disks`. That is right here: the first token ended with its pod.

## Zones

The downward API does not expose a machine's labels. Newer versions of Kubernetes can copy the zone to the pod, but on the others the value would be empty without an error.
An init container reads the Node instead, and fails if the label is missing. A zone computed from the ordinal would need a webhook to match the placement.

`ScheduleAnyway` could put two of three volumes into one zone for good. `DoNotSchedule` alone has the opposite fault: a lost zone counts as a domain with 0 pods, so a survivor's pod exceeds the skew.
Without `nodeTaintsPolicy: Honor`, the real scheduler left that pod pending, and the scenario `manifests` fails. It remains possible if the lost zone's machines work but its pods cannot be scheduled.

## `cluster init`

A `post-install` hook deadlocks with `--wait`, and Argo CD runs it after each sync. The job is a plain resource of the installation, with a deadline of an hour.
A reinstallation runs it again. It then finds the cluster, unless all listed nodes have lost their disks. [A rollback and `helm template` no longer do](bugs/chart-repeats-cluster-init.md).

## Certificates

One wildcard certificate serves all pods, so growth needs no new one. That loses nothing: nodes [trust every certificate of their CA](security.md), and any pod of a StatefulSet mounts the same Secrets.
The chart generates none. Under `helm template` it would replace the CA at each render.

## Memory

`-XX:ErgoHeapSizeLimit=1g` replaces `-Xmx1g`, so the JVM's own reading of the cgroup applies, and the launcher parses nothing. `state-memory` follows the same rule.
Neither grows beyond 1 GiB: the heap does not depend on the state, and a process cannot tell a large limit from a machine that several nodes share.
The limit of direct memory stays at 1 GiB. It is a bound, not an allocation.

## Tests

`bin/kubernetes-scenarios` has real controllers, so the budget, the revisions and the endpoints are not our reading of them. Only the kubelet and DNS are scripts.
A container reads its memory limit from a file that is mounted over the cgroup's.

- The first installation worked, but its `cluster init` logged 2,862 lines of stack traces while the pods' names did not resolve. The commands now report only the cause.
- The first run of `lifecycle` failed in its own check, which took the admission's log line for that of the start.
- The second passed, on two busy cores, with 1,262 instances. The client's longest wait was 0.9 s in the kill, the move, the restore, the rolling restart, the rollback and the growth. Only the kill failed a call there.
  It was 15.5 s, its own timeout, where the scenario keeps a paused pod in the Service, and 29 s in the reinstallation.
- A third run, after the addition of the reader's token, passed with 1,153 instances and waits of at most 1.4 s in those steps.
- Without `can-stop` in the job, `lifecycle` fails: the job evicts node 2 beside the paused node 0, which the budget still counts as ready.
