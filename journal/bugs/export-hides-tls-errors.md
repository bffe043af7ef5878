# An export never named a wrong CA or trust store password

- **Found by:** an independent test of the first 0.5.0 build.
- **How it showed:** It logged "io exception" or "Failed to create new NetworkClient" for ever.
- **Cause:** Only the outer messages were logged.
- **Fix:** It logs every cause, and keeps retrying, because a certificate can be replaced meanwhile. An invalid `sasl.jaas.config` ends it, without the parser's message, which can quote a password. A required Kafka setting may be repeated with its value.
- **Cost:** None.
- **Test:** `GrpcEventSourceTest.failureNamesItsRootCause`, `KafkaSinkTest.namesTheCauseOfAWrongSecuritySettingWithoutAPassword`.
