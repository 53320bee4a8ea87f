# O-206. `lists import` read 40 under `Limit Gb/s` as 40 bytes

**Fixed.** A unit is found anywhere in a heading, and an unknown one is refused.

## How it showed

Found by a model that tested the operator's tools and had not written them. A customer with 200 Mbps fired against 64 bps. Five other headings did the same.

## Cause

A unit was seen only at the end of a heading, and only in four spellings.

## Fix

`LimitColumn` takes every word that looks like a unit. If they do not make a rate, the first bare number is refused with its line.

## Test

`NamesCsvTest.aUnitIsFoundAnywhereInAHeading` and `whatIsAmbiguousNamesItsCause`. The first case was not kept, and was not run again.

## Cost

None.
