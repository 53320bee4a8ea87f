# G-971. A revocation in a quiet hour lowered a promised envelope

**Partly fixed;** [the rest is open](../../README.md#known-issues). A query that is priced afresh after a revocation keeps at least the envelope that it was admitted with.

## How it showed

A model that had not written [the fix of K-7](K-7-stolen-switch-key.md#envelopes) found it by reading, and showed it in a test. A query is admitted in a busy hour, and its envelope grows a little. Any certificate is then revoked at night, when traffic is under a quarter of that.
The leader gave the query a new version with the night's envelope, and freed the rest of its room. If others took that room, the next day's answers could be `degraded` inside the envelope stated at admission, though the owner had changed nothing.

## Fix

The leader's proposal names the first envelope as a floor, and admission prices the larger of that and what the traffic needs. A query whose envelope has grown to less than four times that gets no new version at all.

## Test

`RevokedClaimsTest.aRevocationInAQuietHourLeavesTheEnvelopeThatWasStatedAtAdmission` got a tenth of the stated envelope without the fix.
