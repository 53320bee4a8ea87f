# K-3023: Switches went on trusting a replaced machine's certificate

**Found by** a model that read the manual for weakened promises.

**Cause.** The log revokes a certificate when a new one takes its name at a new address. Switches believe only what the authority has signed, and the authority is offline.

**Fix.** The authority is at hand when it issues the new certificate. So it then signs a revocation of each earlier certificate of that name, and puts those in the new key's file. The coordinator passes one on only after the log has revoked that certificate, so a rotation still leaves the old one valid. The authority lists what it issues in `ca.issued`, and also looks at the certificates in its directory.

Other ways, only reasoned about:

- **A switch believes a successor about its own name.** That needs a new message, a new file at switches, and an order of certificates that renewals upset.
- **The daily `cert renew` signs what is listed.** A thief could then have honest certificates revoked with nobody watching.
- **`members add` signs.** It cannot tell a new machine from one that has moved with its certificate.

**What no code can change.** To a switch, an entry in a coordinator's `tls.revoked` looks like the word of a thief who has that coordinator's key ([K-39](K-39-stolen-coordinator-key.md)). It stays a setting of the coordinators. Nor can the authority know of a certificate that 0.2.0 issued into another directory. For both, `highwater status` asks for `--sign-listed`.

**Test.** `ReplaceVoterIT` no longer runs `--sign-listed`, and still waits for a switch to hear. `AuthorityTest.aCoordinatorsKeyComesWithTheRevocationsOfItsOwnPredecessorsAlone` covers the issuing.

**Cost.** Whoever has a coordinator's key can revoke the earlier certificates of that name. So two clusters that share an authority should not share names.
