# I-21. Losses went unseen once an sFlow agent had 1,024 samplers

## How it showed

Found by a developer who tried each limit at its edge ([record](../runs/fuzz.md)).

In a test, a sampler lost a third of its samples without counting them, which only its pool shows. If 1,024 other samplers of that sub-agent had ever been heard, the epochs were called complete.

## Cause

A sampler that found the table of pools full was not checked, and nothing said so.

## Fix

The sampler that has been silent for longest gives up its place, and the epoch in which that happens is incomplete, with `samplers_too_many`. So samplers that have gone cost one epoch, and keep no switch out.
The table has 4,096 places, so that a large chassis still fits.

## Test

`ExportGapsTest.samplesThatOnlyThePoolShowsToBeLostSpoilTheirEpochsAmongTheMostSamplers` and `moreSamplersThanAreFollowedSpoilTheirEpochs` fail without the fix. It was not tried on real processes.

## Cost

A switch is `missing` while one sub-agent has over 4,096 active samplers.
