# Decisions, bindings and user tasks in the engine

## Problem

Gateways served forms and decisions from their node's copy of the deployments, and partitions stored nothing of them.
A business rule task, a bound call activity and a user task's `formKey` all need a version inside a transaction.

## Where a step finds a version

| Option | Outcome |
| --- | --- |
| The node's `DefinitionCatalog` at the partition's sequence, as [planned](forms-and-decisions-as-resources.md) | A new leader's metadata can be behind its log, and a file can be damaged. A step would then wait for the control tier, which partitions must not need. Not built |
| One record per id with all its versions | Each deployment rewrites all earlier versions. Not built |
| Linked lists of versions in the partition | A second implementation of the catalog's rules, with several rounds of reads per deletion. Not built |
| **One record per selector** | Chosen. A lookup is one read, and an installation reads nothing |

A selector is a kind, an id, and optionally a tag or a deployment. A new version is the highest, so it replaces the target of each selector that it matches.
For a deletion, the control leader computes the next targets from its catalog and puts them into the entry, as it does for a process's restored version.
All updates are absolute, so a new partition that skips removed contents ends with the same table. `DeploymentRegistryTest` compares table and catalog over 600 random entries.

The price is a copy of each DMN file per partition, as for BPMN. Reclamation, snapshots and handoffs then apply unchanged. Forms stay with the gateways.
A process without a tag, in a deployment without the binding `deployment`, gets no record.

Earlier releases recorded no tags, so a call by tag does not find their processes. Compiling every old version to read its tag would cost a restart of the transaction each.
A new version for an unchanged file would break the promise that a repeated deployment returns the existing ones. The incident names the tag, and a changed copy resolves it.

A bound call or decision that is missing from its deployment is refused, because it could never run. A missing form remains a warning and raises no incident, since 0.3.0 ran such tasks.

## A rate table in a running process

I expected 0.5 ms for 1,000 rules, as in `DecisionBenchmark`, and measured 6.4 to 7.7 ms of CPU per instance. A script took 0.8 to 0.9 ms.

| Cause | Evidence | Change |
| --- | --- | --- |
| The node's `-XX:PerMethodTrapLimit=0` allocates each capturing lambda through JNI, and Scala code has many | The benchmark takes 0.38 to 0.44 ms without the node's JIT options, 2.4 to 2.6 ms with them, and 0.45 to 0.64 ms with all but that one in two separate runs | None: [it shortens failovers](jit-and-failover.md) |
| feel-engine's default value mapper returns by throwing, for each read of a variable | `NonLocalReturnControl` in the profile | Values that are converted already bypass it. With the node's options: 2.46, 1.83 and 2.53 ms before; 1.72, 1.54 and 1.84 ms after. In the node, the noise hid the gain |
| The table costs 41,691 units, and a trial may cost 40,000. The loop ran the trial, another thread the table, and the resumed step the trial again | Three quarters of the samples were on the loop | A decision whose rules predict that cost has no trial. Per instance: 6.4 to 7.2 ms before, 3.5 to 3.6 ms after |

The node's figures are from consecutive runs of three rounds each, on two cores of a machine with a load of 40 to 80.
A remembered outcome of the last trial would also cover other logic, but the trial counts against the step's limit, and a result must not depend on a cache.

The first cause remains for all FEEL outside the direct evaluator: a unit takes about 40 ns on a node and not 25, so a trial can occupy a loop for nearer 2 ms than 1 ms.

## User tasks

An update rewrites the task's record, through the instance's gate like a completion. A claim is therefore atomic, and follows an overdue boundary timer.
A record of formats 1 to 3 gets its modelled properties with its first update.

The variables use `GetInstance`, whose gateway side already bounds the large responses in flight. Values are never truncated, which every client handles; `truncateValues` is ignored.
Searches by assignee or group belong to [the index](history-searches.md): in the partitions they would scan every open task.

## Trials

- A Spring Boot application on starter 8.8.14 and the Node.js SDK 8.8.13 each deployed a model, a table of 1,000 rules and a form. For 40 s they ran instances through the decision, a job and a user task,
  which they claimed, read and completed. A node that led one of four partitions was killed. 323 and 394 instances had the right price, and no call failed. This ran once, by hand.
- The SDK's `updateUserTask` sends `PATCH /user-tasks/{key}/update` with the bare changeset. The Java client uses `PATCH /user-tasks/{key}`, which is the only one served.
- 134 altered copies of two DMN files and two forms, run through a business rule task or fetched from a user task, gave no misread. Each refusal named its line, its cell or an empty file.
- The 13 public models with a decision or a user task and without an ad-hoc sub-process run to their end. Four of their six decisions have no valid file in the corpus, and a constant replaces each.
