# A failover within a large deployment deadlocked a resize

**Found by** an independent test of fc2d5f84c. No release has it.

**Symptom.** The source of a move lost its leader within a deployment of 4 MB. The move stayed `MOVING`, and all later deployments timed out.

**Cause.** The copy became current while the new leader scanned its start events. [The move then held the installation](deployment-in-resize-skips-start-messages.md), and the release waited for the installation's remaining steps.

**Fix.** No move holds an installation that has begun, just as none interrupts it under one leader.

**Cost.** None.

**Test.** `DeploymentInstallerTest.moveDoesNotHoldAPartlyInstalledDeployment`.
