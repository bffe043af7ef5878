# Any certificate of the CA could connect as any member

- **Found by** reading the code; it was a documented limit.
- **Symptom.** The holder of any certificate of the cluster's CA could read a member's incarnation from its identity frame, dial another node with it, and send that member's messages.
- **Cause.** Only a dial checks the host name. An accepted connection needed a valid chain and the right incarnation, which is no secret.
- **Fix.** An accepted connection must present the certificate that answered this node's own dial to the member's address. A node has always used one
  certificate for both directions, so existing security directories work unchanged.
- **Option that lost.** Matching the host name of the client certificate: `tierflow certificates` puts `localhost`, `127.0.0.1` and the extra names into every certificate.
- **What remains.** Such a holder can still connect under an unused node id, as a joining node must, and send commands. Closing that needs a new credential
  for joining, which existing deployments lack. A member that relays is trusted to name the source, as Raft trusts every member.
- **Cost.** None.
- **Test.** `NettyNetworkTest.otherCertificateOfTheAuthorityCannotActAsAMember`.
