# A-109. An unseen space split a customer, and hid its flood

**Fixed.** `lists import` drops what cannot be seen.

## How it showed

Found by a model that tested the clients and had not written them. Two customers became four labels, and neither was listed at 1.4 times the threshold. Importing an export also renamed `@Home` to `'@Home`.

## Cause

Only unquoted ASCII spaces were trimmed, and the apostrophe that guards an export against formulas was kept.

## Fix

`Spreadsheet.visibleText` turns every kind of space into a plain one, trims them, and removes format characters and that apostrophe.

## Test

`NamesCsvTest.noUnseenCharacterSplitsALabel` and `theApostropheThatAnExportAddsIsTakenOff`. Both cases were run again on real processes, and passed.

## Cost

A label that is meant to have such characters must be saved through the API.
