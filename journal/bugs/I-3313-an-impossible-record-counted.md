# I-3313. A record that was known to be impossible still counted

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. One count of 2³² − 1 rightly cost its epoch, but also degraded the next answer of a share.

## Cause

Its epochs were marked, and it was then counted, so it passed for the recent traffic.

## Fix

It is not counted.

## Test

`UncountedTrafficTest.aRecordThatIsKnownToBeImpossibleIsNotCounted`.

## Cost

None.
