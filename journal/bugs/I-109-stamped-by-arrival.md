# I-109. Flows that are stamped by arrival can be in a later epoch

**Open.** With `stamp_by_arrival`, flows count up to an inactive timeout late until the router has exported a prompt one.

## How it showed

Found by a model that tested the inputs and had not written them. One lost datagram moved a flood by 15 s.

## Cause

The promptest record sets the uptime against the clock, and each gap forgot it.

## Fix

It is now kept unless the uptime goes back. The first estimate is still a guess.

## Test

`MisleadingRecordsTest`; marked in `MiscountingExportersTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

None.
