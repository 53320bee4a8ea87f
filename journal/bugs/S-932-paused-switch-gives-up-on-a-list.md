# S-932. A switch that woke to a large prefix list lost the epochs of its pause

**Fixed.** It waits for as long as the list keeps arriving.

## How it showed

A list grew to 1.36 MB while a switch was paused ([the record](../runs/testing-missed-edits-and-lists.md)). A share of matching traffic then lacked the switch in two to four epochs.

## Cause

The switch waited 2.5 s for the list, whatever its size, and then measured its whole backlog by the old version.

## Fix

`PlanCache` waits for up to 30 s, while some list in use has grown in the last 2.5 s. A switch that is cut off hears no chunk, so it waits no longer than before.

## Test

`OutagesTest.aSwitchThatWakesToALargeListWaitsForIt` lost four epochs without the fix.

## Cost

While it waits, the switch is late for its other queries too. A live capture cannot wait, and still measures by the old version.
