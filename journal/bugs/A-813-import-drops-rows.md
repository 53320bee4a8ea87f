# A-813. `lists import` dropped rows without a word

**Fixed.** Such a file is refused, with its line and the cause.

## How it showed

Found by a model that tested the clients and had not written them. A first entry such as `203.0.113.0 /24,Acme` vanished, and so did `#1 Hosting,203.0.113.0/24`. An unquoted `Acme, Inc.` became `Acme`.

## Cause

A mistyped address with a space in it passed for the headings. Any line that began with `#` was a comment. Cells beyond the first row's width were never looked at.

## Fix

A row above the first valid entry is a mistake if its cell begins with an address. The row that would be the headings is one if its cell has an address, begins with a digit, or stands under `prefix`.

A comment with a valid prefix in the prefixes' column is refused, since nothing tells a name from a row that was commented out. `#203.0.113.0/24,Acme` is still a comment. A row that is wider than the headings, and has text after its name, is refused too.

## Test

`NamesCsvTest.aMistypedFirstEntryIsNotTakenForTheHeadings`, `noRowIsDroppedOrCutShortWithoutAWord` and `titlesCommentsAndNotesAreStillPassedOver`.

## Cost

A hand-written note after a name needs a heading. In a file without headings whose every name has a comma, the rest is only reported as a column that is left out.
