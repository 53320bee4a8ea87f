# A-306. Composed and combining accents split a customer

**Fixed.** `lists import` normalizes labels to NFC.

## How it showed

Found by a model that tested the first fixes for alerts and had not written them. Two prefixes with 7 Gbps each, both named Télé, were not listed against 10 Gbps.

## Cause

The fix of A-109 did not normalize.

## Fix

`Spreadsheet.visibleText` does.

## Test

`NamesCsvTest.theEncodingOfItsAccentsDoesNotSplitALabel`. The case was run again on real processes, and passed.

## Cost

It caused [A-812](A-812-label-copied-from-the-file.md).
