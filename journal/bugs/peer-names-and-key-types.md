# A name with two addresses, and unsupported node keys

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Members whose names had two addresses, of which only the second listened, never became ready. An Ed25519 or P-521 key stopped the start
  with an error about expiry, key, CA and host.
- **Cause.** A dial used only the first address. BoringSSL offers neither signature by default, so the handshake at the start failed.
- **Fix.** A dial tries each address in turn. The start names the key's type and the supported ones. The JDK's TLS would accept both keys, but peers and gRPC clients with BoringSSL would not.
- **Cost.** Each address that does not answer delays a connection by 500 ms.
- **Test.** `NettyNetworkTest.nameReachesTheOnlyOneOfItsAddressesThatListens`, `SecurityTest.nodeNamesAnUnsupportedKeyType`.
