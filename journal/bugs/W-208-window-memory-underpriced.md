# W-208. Many small flows to one server hide a window's memory

**Fixed.**

## How it showed

Found by a model that tested windows and had not written them. With 600 large destinations and 100,000 small flows to one server, 150 windows were admitted at a seventeenth of their memory. All were `degraded`.

## Cause

`PaneCost` counted the keys among so many flows, but a pane keeps keys by their bytes.

## Fix

`FilteredTraffic.keysWith` also counts keys among the records above the mean size, which covers the case that was found. Where the uniform sample has no large record at all, they are counted in the second sample of [S-106](S-106-envelope-misses-a-large-record.md).

## Test

`InsideEnvelopeTest.smallFlowsToOneServerDoNotLowerThePriceOfAWindow` covers the first, and `smallFlowsThatFillTheSampleDoNotLowerThePriceOfAWindow` the second.
