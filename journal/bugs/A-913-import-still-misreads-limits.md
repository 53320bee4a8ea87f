# A-913. `lists import` read `500.000` as 500, and missed a unit before brackets

**Fixed.** Such a number is refused, and the unit is found.

## How it showed

Found by a model that tested the clients and had not written them. `500.000` beside `800` became 500 pps. `10G` under `Limit bps (inbound)` became 16 Gbps.

## Cause

The fix of [A-814](A-814-import-misreads-limits.md) doubted only the comma. Brackets at a heading's end hid its other words.

## Fix

A point before three digits that end in a zero is refused, unless the column shows a decimal point elsewhere. If brackets hold no unit, the words before them count.

## Test

More cases in `NamesCsvTest`.

## Cost

`3.125` in a file with commas between its cells is a decimal, unless its column shows otherwise.
