# K-39. One stolen coordinator's key makes switches refuse all honest ones

**Fixed.** A switch believes only revocations that the authority has signed.

## How it showed

Known from a reading of the code and the journal. It has not been shown on real processes.

## Cause

By a reading: `KnownRevocations.add` believes any one coordinator, without a bound.

## Fix

A switch remembers whose word each revocation is. The word of a certificate in its own `tls.revoked` is void, at a start or a reload. The runbook already asked for that line, but it did not free a switch that refused every honest coordinator.

Until then the thief can still have honest certificates refused, as it can do [anything else](../../docs/security.md). The runbook replaces those certificates anyway.

Weighed, and not built:

- **The authority signs revocations.** `members remove` and the API would need `ca.key`, which is on no coordinator. Without it, their revocations would not hold at switches.
- **A revocation that was only heard voids its subject's word.** The thief could then revive any revoked key, by calling its witnesses revoked.
- **The newer certificate wins.** A removed coordinator's is often the newest.

## Test

`KnownRevocationsTest.whatAThiefSaidEndsWithItsRevocation`, which now says who spoke, and the two tests after it. `anHonestCoordinatorVoidsAThiefsWord` is expected to fail: only the authority's signature could tell it from the test before it. None of this was shown on real processes.

## Cost

The file has a line for each revocation and each coordinator that told it. Lines that `0f1b7579` wrote name nobody, and stay until the file is deleted.

## How it was closed

The first of the options above was built after all: see [signed revocations](../signed-revocations.md). The witnesses are deleted. `KnownRevocationsTest.aThiefsWordCountsForNothingAndItsOwnRevocationHolds` replaces the marked test.
What a switch had been told before the upgrade stays revoked, whoever said it.
