# G-971. A revocation in a quiet hour lowered a promised envelope

**Fixed.** Only the revocation of a switch that made implausible claims has queries priced afresh, and each keeps at least the envelope that it was admitted with.

## How it showed

A model that had not written [the fix of K-7](K-7-stolen-switch-key.md#envelopes) found it by reading, and showed it in a test. A query is admitted in a busy hour, and its envelope grows a little. Any certificate is then revoked at night, when traffic is under a quarter of that.
The leader gave the query a new version with the night's envelope, and freed the rest of its room. If others took that room, the next day's answers could be `degraded` inside the envelope stated at admission, though the owner had changed nothing.

## Fix

The leader's proposal names the first envelope as a floor, and admission prices the larger of that and what the traffic needs. A query whose envelope has grown to less than four times that gets no new version at all.

## Test

`RevokedClaimsTest.aRevocationInAQuietHourLeavesTheEnvelopeThatWasStatedAtAdmission` got a tenth of the stated envelope without the fix.

## Routine revocations

A model that compared the promises with the code found the rest: any revocation, even of an unused certificate, took back a growth of over four times. `RevokedClaims` counted revocations, and did not ask whose they were.

It now remembers the certificates under which switches were named as implausible, and acts only when one of those is revoked. Deleting it was the other option, which would leave a thief's room taken until every owner has edited a query.

That costs two things. Growth from a thief's *plausible* claims now stays, as a real flood's does. And the memory is each coordinator's own, so a leader that has restarted since the last false claim takes nothing back.

`RevokedClaimsTest.anEnvelopeDoesNotShrinkWhenAnUnusedOrHonestCertificateIsRevoked` was marked, and passes. The other two tests now revoke a liar's certificate, and assert what they did.
