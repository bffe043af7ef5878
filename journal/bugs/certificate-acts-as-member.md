# Any certificate of the CA could connect as any member

- **Found by** reading the code; it was a documented limit.
- **Symptom.** The holder of any certificate of the cluster's CA could read a member's incarnation from its identity frame, dial another node with it, and send that member's messages.
- **Cause.** Only a dial checks the host name. An accepted connection needed a valid chain and the right incarnation, which is no secret.
- **Fix.** An accepted connection must present the certificate that answered this node's own dial to the member's address. A node has always used one
  certificate for both directions, so existing security directories work unchanged.
- **Option that lost.** Matching the host name of the client certificate: `tierflow certificates` puts `localhost`, `127.0.0.1` and the extra names into every certificate.
- **Cost.** None.
- **Test.** `NettyNetworkTest.otherCertificateOfTheAuthorityCannotActAsAMember`.

## Under an unused node id

- **Symptom.** After that fix, such a holder could still connect under an unused node id, and its commands were executed.
- **Cause.** A node without a recorded address was verified at the address that it claimed.
- **Fix.** Such a caller must prove that it has one of the node's operator tokens, with which it could add itself anyway. It sends an HMAC of its own certificate
  per token, so a copied proof is useless. The transport checks this before any message, and before the caller's list of superseded processes, which can stop a node.
- **Option that lost.** Dropping the commands of non-members. A node with outdated metadata must take newer metadata from members that it does not know,
  so the caller could have sent metadata that lists it.
- **Wrong guess.** That this needs a new credential, which existing deployments lack. `tierflow certificates` has always given all nodes the same operator token.
- **What remains.** A removed node keeps the token until that is replaced. A member that relays is trusted to name the source, as Raft trusts every member.
- **Cost.** Two nodes without a common operator token connect only once the dialled one has the other's address from its metadata or `members`.
- **Tests.** `NonMemberTest`, and in `NettyNetworkTest`, `callerAtAnUnknownAddressNeedsACommonOperatorToken` and `memberAtItsRecordedAddressNeedsNoOperatorToken`.
