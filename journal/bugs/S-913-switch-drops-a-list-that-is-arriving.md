# S-913. A switch that came back after a list's change lost an epoch of its queries

**Fixed.**

## How it showed

Found by a model that tested the report path and had not written it. A switch was cut off for 25 s while a list grew to 1.3 MB. It reached the revisions of the cut's epochs, and none of the epoch in which it came back.

## Cause

It dropped the old version as soon as the new plan arrived. The new one took longer to come than the switch waits, so it did not run the list's queries.

## Fix

`PrefixListCache` keeps the older version until the newer is whole, and the switch measures by it. That is an [outdated report](PF-18-cut-off-switch-loses-the-secret.md) like those of the cut.

## Test

`OutagesTest.aSwitchThatIsStillFetchingAListThatItMissedLosesNoEpoch`.

## Cost

None: a connected switch holds both versions during a change too.
