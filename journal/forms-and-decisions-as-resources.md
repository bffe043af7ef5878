# Forms and decisions as resources

## Problem

One form or DMN file made a whole deployment fail, and a Spring application exit at its start. Both need versions, keys, deletion and the durability of a process, and any node must serve them right after an acknowledgement.

## Storage

They are resources in the existing sequence of deployments, with `definitions` instead of `processes`. So the control group's log, each node's files, the quota and the repair of damaged files apply unchanged.
A deletion is an entry with `deleted_resource_key`. The contents leave the disks after the same two scans as those of a process. No record refers to them yet, so the scans find nothing; they were kept as the one path, and as the place for such references.

Partitions count these entries but store nothing of them. A copy per partition would multiply a 4 MiB table by 256 on a node that has it on its disk already.

`DefinitionCatalog` replaces two indexes that the registry and the gateway each had for processes. It resolves `latest`, `versionTag` and `deployment` as of a position in the sequence, so a result is the same on every node and at any later time.

## Reading the newest version

A node's copy of the metadata can lag behind an acknowledgement by another node, so a plain local read would evaluate an old rate table.

| Option | Why not, or why |
| --- | --- |
| Acknowledge once every node has the entry | A node that is down would block deployments, and one that is cut off would still answer |
| Ask the control leader | Puts the control group on the path of requests |
| Evaluate on a partition's leader | Needs the copy per partition, and takes the engine's time for a call that changes nothing |
| Ask any partition how many entries it has installed, and wait until the local copy has them | Chosen. An acknowledgement implies that every partition has the entry. It costs one quorum round: a whole call took 0.8 to 1.0 ms on loopback |

While a deployment is not acknowledged, two calls can see its new version and then the old one, as two creations on different partitions can.

A user task stores its partition's position at its creation, which took one line in the engine. Its form is resolved from that later, so a new version does not change the form of an open task.

## Bindings

`tierflow deploy` keeps the versions of unchanged files, and a repeated deployment returns the latest versions even if they come from different deployments. Either would leave a process bound to an old form, or to none.
So a deployment with the binding `deployment` is a duplicate only of one earlier deployment, and otherwise gives every resource a new version.

Camunda refuses such a binding without its form. Here it is a warning: 0.3.0 refused all forms and accepted these user tasks, so its users deploy them alone.

## Refusals

The compiler stopped at the first cause, and 16 public files had several. Now each check adds to a `ModelReport`. An invalid expression gets a substitute, and an element that cannot be created only stops the linking of its scope.
The library's validators and our compiler both notice a missing part, so such a cause is dropped if its element already has one. Schema violations are listed alone, because nothing else can trust that document.
A gRPC status holds about 2,000 bytes, so the command line runs the same compiler for the whole list and for the warnings. The cluster still decides, in case their versions differ.

A setting became a warning only if Camunda ignores it and it describes a job or user task that does not exist, or is implied by the model. Ignored mappings, priorities, inline scripts and quantities stay refused, since their author expects another result.

| Of 117 public files | 0.3.0 | Now |
| --- | --- | --- |
| BPMN, of 95 | 65 | 79 |
| DMN, of 7 | 0 | 5; dmn-scala refuses the other two as well |
| Forms, of 15 | 0 | 15 |

Of the 18 others, 7 are malformed, 6 lack only business rule tasks, and 5 also need ad-hoc sub-processes and listeners.

## Trials

A Spring Boot application on starter 8.8.14 deployed a model, a decision and a form at its start. It ran 475 instances through a worker that evaluates the decision and a user task whose form it fetched, while the control leader's node was killed.
Beside it the Node.js SDK 8.8.13 deployed the same files and made 1,434 evaluations over each protocol. No call failed. Both ran once, by hand; `ResourceFaultTest` repeats the faults with the Java client.

134 altered copies of two DMN files and two forms (line ends, scripts, spaces, JSON dialects) gave no misread. Each refusal named its line, its cell or an empty file.

## Not built

All of these were [built later](decisions-in-the-engine.md), and partitions now store DMN files.

- **Business rule tasks and bound call activities.** The partition can resolve both with `DefinitionCatalog` at `Transaction.getDeploymentSequence()`, and read a DMN file through `DeploymentReader`.
  A new leader's copy of the metadata can be behind that position, so the step must then wait. The version tags of processes are already in the summaries, except for those deployed by earlier releases.
- **A user task's `formKey`** in searches and in the headers of a job, and Camunda's incident for a missing form.
- **A read of one user task.** The form's endpoint lists one task from the key on, so an unknown key can cost a search of all partitions.
