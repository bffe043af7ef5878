# A leader that could not compile a deployment installed it without start events

## Found by

A model's review of what mixed releases would do, by reading.

## Symptom

The deployment was acknowledged, but in that leader's partition its message, signal and timer start events never started an instance.
A later leader that could compile it did not repair that. The only trace was a line in one node's log.

## Cause

`InstallationPlanner` treated a compiler's refusal as a property of the resource, which should not block later deployments. It is a property of
the node: of its release, or of a `StackOverflowError`. The installation is permanent and replicated.

## Fix

The partition installs nothing of the deployment, or after it, and tries again every 5 s and with each new leader. `status` shows the compiler's message.
Earlier deployments keep running. Going on without the deployment is no option: versions and deletions apply in order.

## Test

`UpgradeSimulationTest.leaderThatCannotCompileADeploymentInstallsNothingOfItOrAfterIt`.
