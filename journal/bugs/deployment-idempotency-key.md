# Deployments and deletions ignored their idempotency key

**Found by** an independent tester of client histories.

**Symptom.** A repeated deployment replaced a later version by the old model, and a repeated deletion got 404.

**Cause.** The gateway did not pass the key to the control group, which recognised a repeat only while its resources were the latest.

**Fix.** The control group stores the response under a hash of the key and the target. Storing the hash in the deployment's entry was rejected: a deployment
that changes nothing has no entry, and a hash that never expires would silently suppress a rollback with a reused key.

**Cost.** The control group has no agreed clock, so each new leader keeps the responses for another hour. They take at most 16 MiB.

**Test.** `DeploymentTest.aRepeatWithAnIdempotencyIdGetsTheFirstResponseForAnHour`, and `scripts/history/deployment-ignores-idempotency-key.py`.
