# An export to Kafka with SASL/OAUTHBEARER never started

- **Found by:** an independent test of the first 0.5.0 build.
- **How it showed:** It logged "Failed to create new NetworkClient" for ever.
- **Cause:** kafka-clients needs jose4j for that mechanism without declaring it. The tests had it through the broker.
- **Fix:** It is shipped.
- **Cost:** One more jar, under Apache-2.0.
- **Test:** `ShippedLibrariesTest`.
