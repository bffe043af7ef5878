# A repeated job failure freed the capacity of the job's next lease

**Found by** a model, from reading the code. It was reproduced in the simulator.

**Symptom.** A job was failed with an idempotency key and delivered again. The repeat of that failure made the gateway stop counting the new delivery.
A stream could then get a job too many, and a planned stop would not wait for the job.

**Cause.** The gateway cannot tell a stored result from a new one. It kept the lease for that reason, but still freed the worker's capacity.

**Fix.** A failure or thrown error with a key frees nothing by itself. The partition reports the lease's end, as it does for a result through another node.

**Cost.** If that report is lost with a leader, the capacity is free only after the job's next periodic lookup.

**Test.** `RepeatedJobFailureTest`.
