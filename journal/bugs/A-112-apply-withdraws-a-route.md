# A-112. `query apply` withdrew a route in mid-flood

**Fixed.** The old query stays for all of its rules' `--for`.

## How it showed

Found by a model that tested the clients and had not written them. With `--for 90s`, replacing the query left the flood without its route for 25 s.

## Cause

The time for which both queries stood had a fixed limit.

## Fix

The limit is gone. [O-203](O-203-new-window-withdraws-a-route.md) was the same mistake for windows.

## Test

`RefusedChangesTest.aRuleStaysForAllOfALongDuration`. The case was run again on real processes, and passed.

## Cost

The command takes as long as the longest `--for`.
