# A job's event lacked its worker

- **Found by** a run with three kills and a resize: 4 of 76,383 completed jobs had no `worker`.
- **Cause.** The gateway sent the name beside the delivery. A kill lost or delayed that command, and the result came first through another gateway.
- **Fix.** A job with events is delivered after its partition has stored the name. See [the options](../event-log.md#a-jobs-worker).
- **Test.** `WorkerReportTest`.
- **Regression.** The first fix delivered a job whose lease had expired during that wait, so two workers could have it together. An independent test found 12 of 644 such jobs
  with a timeout of 500 ms and pauses of 2 s. The wait now ends with the lease, and a job that is ready waits at most a tenth of its timeout for other partitions.
