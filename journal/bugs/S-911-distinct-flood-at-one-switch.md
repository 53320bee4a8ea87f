# S-911. PF-819 remained for distinct counts

**Fixed.** A filtered count's envelope now covers what each switch's own sample of flows shows of the last epoch.

## How it showed

Found by a model that tested the fix of [PF-819](PF-819-flood-at-one-switch-on-a-common-port.md) and had not written it. A flood from a port that twelve switches carry doubled one switch's traffic.
After its first epoch, all 18 envelopes of a count of its sources were 0.6 of the pairs.

## Cause

That fix was for sums only. Counts still pooled three epochs unless the whole fleet had risen.

## Fix

The estimate is scaled up to the most matching flows that one switch's last sample clearly shows (`EpochSample`).

## Test

`UnevenTrafficTest.anEnvelopeCoversAFloodOfNewSourcesAtOneSwitch` fails without the fix.

## Cost

One more sample in a snapshot.
