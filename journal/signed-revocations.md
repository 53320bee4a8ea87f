# Signed revocations

**Outcome.** The authority signs each revocation, and every node keeps and passes on the union of the signed ones. This closes [K-37](bugs/K-37-restore-revives-certificates.md) and [K-39](bugs/K-39-stolen-coordinator-key.md).
The price is that revoking and removing need `ca.key`. The main code gained about 1,070 lines and lost 400, so this design is larger than the one that it replaces.

## The problem, and how we knew

A revocation was some coordinator's word. So a switch could not tell a restored cluster what it had forgotten, since a stolen switch key could then revoke everyone. And a stolen coordinator key could make switches refuse all honest coordinators.
Two marked tests showed these. The earlier patches, a file for the operator to copy and a record of who had said what, each left a manual step.

## Options

They were weighed by reasoning, and only the last was built.

- **A majority of switches as the witness.** A thief with a coordinator's key can tell every switch the same lie.
- **An X.509 CRL.** It is the standard form, but it is one numbered list. Two copies of the authority's directory would each sign a list that lacks the other's entries, and the later one would revive certificates.
- **Chosen: one signature for each serial number.** The set only grows, so any two nodes can merge theirs in any order, and it does not matter who brings one. `openssl dgst` can make the signature.

## Choices in building it

**A digest on each connection.** A revocation grew from about 18 bytes on the wire to 130. Sending all of them on each connection, as before, would cost 130 kB for 1,000, which is half a second of a switch's uplink in the new direction.
Each end now tells a digest, and sends a few at a time only while the digests differ. In `RevocationRelayTest`, two ends that share 1,000 send eight. A new switch gets eight with each message, so a long list takes it a while.

**A limit on forgeries.** The report thread checks what a switch sends, so it ignores a connection's revocations after 16 false ones.

**Signatures are in the state too.** Without that, a revocation would be acknowledged while only one disk had its signature. The state checks none, because it reads no certificate. Each node checks before it keeps or passes one on.
The room that a backup keeps for revocations holds about 3,000 now, where it held 20,000. Raising it would change the outcomes of old entries, and revocations are still never refused.

**Unsigned ones stay in the state only.** A coordinator used to copy the state's list to its own file, from where it entered every later cluster. A thief's entries would have outlived the restore that should end the theft.

**A removal is one command.** The first plan revoked and then removed. A removal can still be refused, as for the last aggregator, and would then have left a member with a revoked certificate. So the signatures come with the removal, and the state refuses it without them.

**A request without a signature is refused.** Accepting it for the coordinators alone would have kept old scripts working. But it would have replied 200 while switches went on trusting that certificate.

## What remains

A machine that was replaced at a new address had its old certificate revoked without a signature, until [K-3023](bugs/K-3023-switches-trusted-a-replaced-machine.md).
`members remove` and `--sign-listed` sign the numbers that a coordinator names, so a thief who answers the operator could have another signed.
