# A later call with another token voided a stream's renewal

- **Found by** an independent test of [the check of open calls](streams-outlast-their-token.md). No release has it.
- **Symptom.** A job stream ended with its token although its connection had carried a new one, if a call of another subject, with another role or with the old token had followed.
- **Cause.** `TokenChecker` kept only the connection's latest token.
- **Fix.** It keeps each subject's tokens while that subject has an open call, and drops one only for a later token with all its roles and no earlier expiry. As before, only a token that followed a call renews it.
  Renewing the open calls at each new call was rejected, because it is quadratic in the open calls of a connection.
- **Cost.** One more map lookup for each gRPC call with a provider's token.
- **Test.** `OpenCallAccessTest.renewalOutlastsALaterCallWithAnotherToken`.
