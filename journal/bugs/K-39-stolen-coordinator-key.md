# K-39. One stolen coordinator's key makes switches refuse all honest ones

**Open.** Whoever holds one coordinator's key can make switches refuse every honest coordinator, across restarts.

## How it showed

Known from a reading of the code and the journal. It has not been shown on real processes.

## Cause

By a reading: `KnownRevocations.add` believes any one coordinator, without a bound.

## Fix

None has been tried. Proposed: have the authority sign coordinators' revocations.

## Test

`KnownRevocationsTest.whatAThiefSaidEndsWithItsRevocation` is marked as expected to fail. A fix must also have that test say who spoke.
