# I-684. A quiet router was taken for stalled when a longer flow followed a lull

**Fixed.**

## How it showed

Found by a model that ran a survey of random routers. A healthy one with a flow a second was `missing` from 8 epochs of 14.

## Cause

After an unusual silence, a record that was older than all recent ones counted as overdue. At a quiet router that is any longer flow.

## Fix

A record that comes at a timeout which the router has stated is not overdue. A router that states none is judged as before.

## Test

`HeldFlowsTest.aLongerFlowAfterALullIsNoSignOfAStall`, with a real stall beside it.

## Cost

None.
