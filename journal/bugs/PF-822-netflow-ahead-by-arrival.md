# PF-822. By arrival, NetFlow from a clock that is ahead was counted early

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. With `stamp_by_arrival` and a clock 7.4 s ahead, a burst was listed as exact in the wrong epoch, in 8 of 8.

## Cause

`FlowClock` put a flow's end on this host's clock, and its age was then measured against the header, on the router's. So the offset was taken off twice.

## Fix

By arrival, NetFlow's flows are placed by uptimes alone. The header's own uptime is the promptest stamp, so they wait for no long flow either.

## Test

`MiscountingExportersTest.byArrivalNetflowIsPlacedWhateverItsClockSays`.

## Cost

None.
