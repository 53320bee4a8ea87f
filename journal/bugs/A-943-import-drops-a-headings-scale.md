# A-943. `lists import` dropped a heading's scale

**Fixed.** A number without a unit is refused under such a heading.

## How it showed

Found on real processes by a model that tested the connectors and had not written them. `500` under `Limit pps (thousands)` became 500 pps, and under `Limit packets per second` 100 pps.

## Cause

Since [A-913](A-913-import-still-misreads-limits.md) brackets without a unit were ignored, as other words always were.

## Fix

If a heading speaks of thousands, millions or billions, or says "per second" or "per minute", each cell needs its own unit. Reading such phrases would be one more guess.

## Test

Three cases of `NamesCsvTest.whatIsAmbiguousNamesItsCause`, which failed without the fix.

## Cost

Such a heading must be reworded. Only English words are known.
