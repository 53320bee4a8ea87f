# I-5106. A rate of 0 that no traffic has keeps its router `missing`

**Open** in part. `eb42b7bc` counted these routers.

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. Each was seen once: a port said 0 for 10 s and never again; an idle port said 0, and a few records had the unknown input 0; an unused sampler said 0, and records named none.

## Cause

Since [I-4607](I-4607-a-port-without-a-sampler.md), a record that an empty rate may cover is not scaled on a guess, and an empty rate never lapsed.

## Fix

Where `edge_interfaces` are listed, a record of the unknown input is only in the bound, which too high a rate leaves true, so it no longer asks for a fact. An empty rate that used to be repeated ends after an hour, as in [I-4609](I-4609-a-removed-rate-never-lapses.md).

The rest stays. Bounding every doubtful record was only reasoned: a busy port's thousandfold bound would degrade the whole fleet's answers. A router with unsampled traffic can send the same bytes in all three: its port's options are rare, or its records omit their port or sampler. The earlier fix stays, since without it such traffic is counted a thousandfold in `ok` answers. `all_monitors_sample` ends all three, and the switch's problem names it.

## Test

In `RouterSamplersTest`, `anEmptyRateThatIsNoLongerStatedCostsNothing` is marked as expected to fail. `theOperatorsWordEndsTheDoubtOfAnEmptyRate` has the remedy for all three. In `RivalRatesTest`, `anEmptyRateCostsNothingForARecordThatIsOnlyInTheBound` and `aPortsRateEndsOnceItHasNotBeenStatedForAnHour` have the fixed parts.
