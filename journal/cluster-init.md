# Only a command creates a cluster

## Problem

Empty initial members created a cluster after 2 s without contact from an existing one. Erased members that were cut off from the later
members thus created a second cluster, which answered 404 for acknowledged instances and acknowledged writes that its repair erased.
[The proof](bugs/second-cluster.md) shows that their inputs equal those of a first start. So a fix has to add an input.

## Options

| Option | Verdict |
| --- | --- |
| A longer discovery | A cut can outlast it, and every first start pays for it |
| A setting for the first start | It stays in the configuration file, and then has the same fault. It exists as `auto-init`, off by default, for tests |
| A cluster id in `members` | The same: the erased member still has the file |
| **A command** | Chosen. It costs one step in an installation, and saves the 2 s of each first start |

## The request

The lowest initial member still creates the cluster, but the command may reach any of them: the others pass it on in their answers to its probes.

- **It lapses after 2 s, and the command repeats it.** A request that stood until all members ran would outlive a command that had failed,
  and create a cluster at any later time. The 2 s decide nothing about existing clusters.
- **It starts a new round of answers.** Members may now wait for hours before the command. An old answer could name a disk that has been replaced,
  or come from a node that has since joined a cluster and stopped.
- **A message from a cluster cancels it.** The next repeat starts a new round, and the answer of that cluster ends the creation for good.
  Cancelling for good at the message would let one delayed packet of an erased cluster block its successor.

`local start` sends the same request, but only once every node of its directory has answered as empty, later ones included.

## What remains

`cluster init` on erased members that no later member reaches is a false statement, which no node can refute. A start script that always runs it
has the old fault, so the manual says to run it once.

## Tests

`ClusterInitTest`, `RestoreTest.erasedInitialMemberThatIsCutOffCreatesNoSecondCluster` and `ClusterCommandTest`. The patches `init-command`, `init-lapses` and `init-round` remove the rules.
