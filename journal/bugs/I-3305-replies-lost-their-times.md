# I-3305. A biflow's replies lost their own times

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. With uptimes or microseconds, an epoch that had none of 10,000 replies listed 5,158.

## Cause

Reverse times had code of their own, which read only milliseconds.

## Fix

`FlowClock` reads both directions by one table. That also ended a wrong duration for a start before the export beside an absolute end, which was taken to end at the export.

## Test

`IanaRegistryTest.anyTwoOfAStartAnEndAndADurationPlaceAFlow` tries all 60 pairs of elements in both directions.

## Cost

None was measured apart from [the whole change](../scopes-of-rates.md#the-cost).
