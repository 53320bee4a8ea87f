# K-222. A collector in two letter cases became two

**Fixed.** `fleet apply` refuses the file, and names the line and both spellings.

## How it showed

Found by a model that tried the package as a new user, with the variants in which people save a spreadsheet.

## Cause

Names were compared as typed. A router with the odd spelling got a folder of its own, which nobody would deploy.

## Fix

It is refused, and not merged, since a folder under either name may be in use. A number such as `7.0` or `4,096` is still refused, with its line.

## Test

A row of `FleetFileTest.aMistakeIsNamed`, which failed without the fix.

## Cost

Two collectors whose names differ only in case must be renamed.
