# The console's views of instances

## Problem

A support team needs a diagram with counts, an instance's path and links to both. The console had one page, no build step, and a policy under which the browser
refuses to parse any string as markup (Trusted Types). Models, variables and error messages are users' text.

## bpmn-js

| Option | Outcome |
| --- | --- |
| Load it into the page, and drop Trusted Types | It assigns `innerHTML` for its watermark, overlays and breadcrumbs. One unescaped name in a later version would reach the operator's token |
| A default policy that allows its strings | The breadcrumbs contain the model's names, so the policy would have to allow everything |
| **A sandboxed frame with an opaque origin and no connections** | Chosen. The page sends the XML and the counts over a message channel, and gets only the id of a clicked element |

The frame first loaded its scripts like any page, and stayed empty: the browser reported a blocked response for each. I took that to be the node's refusal of a foreign `Origin`, and did not confirm it.
The frame is now one document of 320 KB with a hashed inline script, and every asset has an ETag.

The Maven repository that the build uses had bpmn-js only up to 8.0.0, against 18 in npm, and a build must not need npm. The files are therefore committed, unchanged.

Hand-written models have no diagram; 34 of this repository's 39 lack one. `bpmn-auto-layout` adds 86 KB. It drew all nodes in one column until the page added `incoming` and `outgoing`, which such models omit too.

The page reads a model with `XMLHttpRequest`. `DOMParser` is forbidden by the policy, and `fetch` would decode every file as UTF-8.

## The path

Events have no sequence flows. Marking each flow between two visited elements is wrong at a merge: an instance that went through customs would also show the flow around it.
A flow is marked if its source has completed and has no alternative, or if it is the only flow into a visited element whose source has completed.

## Sources

An instance's page asks the engine for its state, and the index only for its history, so it works in an outage of the index and shows an action's effect at once.
The list of processes would have needed two counts per row, on an index with two search threads. Camunda's statistics per process and per version answer that from the table of totals.

Nothing but the status and a running batch refreshes by itself: an instance's view can have 4 MiB.

## Batches

A list comes from the index, and a batch reads the engine, so their counts can differ. The dialog therefore confirms the count of a dry run, not that of the list, and deletes the dry run afterwards.

## Tests

`ConsoleInstancesTest` asks both questions in Chromium, repairs an instance, and puts markup into a name, a key, a variable and an error. `ConsoleTest` has the roles, and a cluster without the index.
