# O-952. `fleet apply` retired a router whose row began with `#`

**Fixed.** A line that begins with `#` and has an id in the column of ids is refused.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. An ignored first column held the rack `#2`. The command retired that row's router, and exited with 0.

## Cause

The row was taken for a comment. `lists import` already refused such a line, but the check was its own.

## Fix

Both now use `Spreadsheet.refuseCommentsWith`. A row such as `#7,name`, with the id first, is still a comment.

## Test and cost

`FleetFileTest.aMistakeIsNamed` fails without the fix. If the id is not the first column, a row cannot be commented out, and must be deleted.
