# I-918. By arrival, NetFlow with unusable uptimes was `missing`

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. Records whose uptimes were 0, or of another card, were all too late.

## Cause

The fix of [PF-822](PF-822-netflow-ahead-by-arrival.md) took any uptime to be on the header's clock.

## Fix

One that does not fit its header ends on arrival, as before. [I-943](I-943-a-line-cards-own-uptimes.md) narrowed that to uptimes of 0.

## Test

`MiscountingExportersTest.byArrivalNetflowWhoseRecordsHaveNoUptimesEndsOnArrival`.

## Cost

None.
