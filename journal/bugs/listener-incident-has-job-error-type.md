# A listener without retries raises `JOB_NO_RETRIES`

**Found by** an independent test of 0.4.0.

**Symptom.** A filter by `EXECUTION_LISTENER_NO_RETRIES` or `TASK_LISTENER_NO_RETRIES` found nothing.

**Cause.** One type served all jobs.

**Fix.** The type follows the listener's event from feature level 5. Before that, 0.4.0's command and console would not give the job a retry.

**Cost.** A filter by `JOB_NO_RETRIES` no longer finds new incidents of listeners.

**Test.** The two tests of [the corrections](listener-variables-cannot-be-corrected.md), at both levels.
