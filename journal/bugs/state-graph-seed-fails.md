# A simulated instance's path contradicts the order of its calls (open)

**Found by** `HeldEffectSimulationTest`, seed 8, on `703433d5`.

**Symptom.** The final trace of one random state graph, which has timers of 34 ms, violates "every call sees the waits and deliveries of each step that was shown before".

**Cause.** Unknown, and no fix was tried. The seed passes on `85e906aa` and fails on `770e5b62`. Those changes may only have shifted the run's timing;
the new order of buffered messages and overdue timers is the first suspect.

**Test.** `HeldEffectSimulationTest.passesSeed8`, an expected failure with the same workload and checks.
