# O-503. An incident stated a peak that its target never had

**Fixed.** A target widens with its attack, and narrows only to what may account for the whole peak.

## How it showed

Found by a model that tested the operator's tools, and had not written them. A flood of 25.6 Mbps on a /29 went on at a /30 with 19.2. The incident then had the /30 and 25.6, and a search for the other hosts found nothing. A flood that spread at half of its rate kept the narrow target.

## Cause

The target was that of the last epoch with two thirds of the peak, and the peaks were kept.

## Fix

That fraction is gone. A wider attack always widens the target. Any other becomes the target only if its upper bound reaches the peak's lower one, and the peaks then start from that epoch.

## Test

`IncidentTrackerTest.anAttackThatNarrowsKeepsTheTargetThatHadItsPeak` and `anAttackThatSpreadsWidensItsTargetAtAnyRate`.

## Cost

When a target narrows, the series of measures that only the wider one had are dropped.
