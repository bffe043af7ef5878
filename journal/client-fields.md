# No field of a stock client is ignored

**Problem.** `deleteHistory` and a `formId` expression were accepted and had no effect. Nothing compared the gateway with what the clients can send.

| Option | Verdict |
| --- | --- |
| Check that each getter is called | It passes for a field that is read and dropped, which was the bug |
| Send an invalid value, and require a refusal | It passes for a field that is validated and dropped |
| Send a valid value, and require a refusal or another command at the partition | Chosen: `ClientFieldTest` |

The fields come from gRPC's descriptors and from the Java client's REST models: 14 methods and 16 routes. With `local` dropped from `SetVariables`, both interfaces' cases fail.

It found no further ignored field. Three change no command: `requestTimeout` bounds the call, and `result.type` and `sourceType` only name which other fields are set.

**Not covered.** Polls, streams, deployments, deletions and evaluations send no command, so the test only pins their gRPC fields. For their REST forms, and for batches and searches, `JsonBody` refuses any field that no parser has read.
