# A-814. `lists import` misread limits by up to 1,000 times

**Fixed.** `10G` takes its heading's unit, and a number with two readings is refused.

## How it showed

Found by a model that tested the clients and had not written them. `10G` under `Limit (bps)` became 16 Gbps. `"2,500"` under `Limit (Gbps)` became 2.5 Tbps, beside a `"0,500"` that became 500 Mbps.

## Cause

The heading's unit was added only after a digit. Any file with commas between its cells was taken to have decimal points, and each cell was judged alone.

## Fix

A cell with a scale gets the heading's unit at that scale. `10k` under `Mbps` has two readings, and is refused.

A comma before three digits is for thousands only if the column shows it: by a decimal point, by two such commas, or by a final zero beside a number without decimals. Where the column shows a decimal comma, the cell is refused and not read as a decimal, because two people may have written the file.

## Test

`NamesCsvTest.aLimitIsReadByItsHeadingAndItsColumn` and `aLimitWithTwoReadingsIsRefused`.

## Cost

A column with nothing but numbers like `"1,000"` must be saved without the commas.
