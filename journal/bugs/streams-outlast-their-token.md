# A stream outlasts its token and the withdrawal of its key

**Found by** an independent test of 0.4.0.

**Symptom.** 85 s after its token had expired and its key was withdrawn, a job stream delivered a job with its variables, and a feed stored a message.
An export kept reading all events while its acknowledgements were refused, so its restart repeated them.

**Cause.** A token was checked only with a call's headers. Polls can last a day, and a request's body can follow its headers by any time, so those had the same hole.

**Options.**

| Option | Verdict |
| --- | --- |
| A timer per call at the token's expiry | Misses a withdrawn key, and costs a timer for each short call |
| Check before each response | No leak, but the call never ends, and each handler needs the check |
| End every stream at the expiry | The Node.js SDK's `streamJobs` only logs the end. After five minutes it would get 32 jobs per 30 s for good |
| End every call, unary ones too | `UNAUTHENTICATED` means "not applied", and stock clients repeat after it: a second instance. With "outcome unknown" instead, each creation with result that spans an expiry would fail, and stock clients use a token until its last seconds |
| **One check per connection and second; a later token of the same caller replaces the first** | Chosen |

**Fix.** `TokenChecker` repeats the check for the open calls of a gRPC connection, and `HttpCall` for a REST poll. The Node.js SDK sends its results and its backup poll over the stream's connection, with its current token.
Its stream is therefore suspended instead of ended, and resumes with the next such call. A command that has started keeps its one answer.

**Cost.** With a provider's token, a map entry per gRPC call and a second cache lookup per REST call. Static tokens cost nothing. An idle Node.js stream pauses until its next poll, 30 s by default.
`tierflow export` with an access token now exits at its expiry.

**Test.** `OpenCallAccessTest`, `JwtVerifierTest.openCallLearnsOfItsTokensExpiry`.

The first version of the renewal required equal roles and an equal name. A second tester gave a Node.js worker one more role, and its stream stayed suspended for good. The later token now needs the same subject and a role that allows the call.
