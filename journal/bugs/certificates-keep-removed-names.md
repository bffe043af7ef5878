# New certificates had names that `--remove-names` had removed

**Found by** an independent model tester of the operator's tools: `scripts/operator/certificates-keep-removed-names.py`.

**Symptom.** `--remove-names fd00::1` succeeded and kept the address. A name that was removed from all current hosts returned in a new host's certificate.

**Cause.** Names were compared as text, and the JDK reads an IPv6 address back in its long form. A new host inherited from all directories, those of former hosts too.

**Fix.** Addresses are compared by value, and DNS names without case. The file `removed-names` keeps the removed names from new hosts until `--extra-names` adds one again.
Inheriting only from the newest certificate would have dropped a name that was added to another host.

**Cost.** One more file in the output directory.

**Tests.** `CertificateRenewalTest.removesANameInAnotherNotation` and `newHostInheritsARemovedNameOnlyAfterItIsAddedAgain`.
