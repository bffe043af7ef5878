# An ID token is accepted, and one spelling of an access token is not

**Found by** an independent test of 0.4.0.

**Symptom.** An ID token whose client id equals `oidc-audience` cancelled an instance. A token with `typ: application/at+jwt` got 401.

**Cause.** The only check of a token's kind compared its header's `typ` with two texts.

**Fix.** `checkTokenType` compares the media type without its prefix and case. Requiring `at+jwt` would refuse Keycloak's default tokens, so for `JWT` the claims decide.
`nonce` alone is no proof, since an access token can copy it; it counts only without a claim of an access token.

**Cost.** A provider whose access tokens look like ID tokens must add `scope` or the header. An ID token with none of the marks cannot be recognized; an audience that is no client id excludes it.

**Test.** `JwtVerifierTest.acceptsOnlyAccessTokens`.
