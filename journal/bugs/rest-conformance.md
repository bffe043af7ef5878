# REST differed from the API's description

**Found by** a review of the libraries and an independent tester of the operator's tools; the example's ids by reading the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Generated clients failed on 28 absent fields | The views wrote only what the engine stores | All are written. Root keys, the parent element and a task's tags have values; the rest is null or empty |
| `Customs, EU.bpmn` was deployed as `Customs  EU.bpmn`, with a new version | Netty's multipart decoder replaces `,;:=` in a private method | `DeploymentForms` reads the form itself |
| With that parser, the Java client could not deploy `Zollprüfung.bpmn`, as an independent model tester of clients found | The client sends a plain `filename` in ISO 8859-1 | A name that is not valid UTF-8 is read so |
| `HEAD` and `OPTIONS` of `/health/ready` got 404 | Routes matched the method exactly | Both get the status of `GET` |
| Repeated and malformed tags were accepted | Only their number and length were checked | They are refused |
| `EventIngester` published only the first event with `"id": null` of each name and key | The id became the text `null` | It stops with an error |

A user task's assignment and headers stay out of its record: they are expressions of up to 4 MiB each, and a list loads 1,000 records.
The Python REST client could not be installed, so the fields were checked against the review's list only.

**Cost.** About 10 bytes per stored incident and user task, plus the task's tags. A file that 0.2.0 stored under an altered name gets one more version.

**Tests.** `HttpServerTest` and `ExampleRecoveryTest`.
