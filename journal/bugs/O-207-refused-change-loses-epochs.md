# O-207. A collector that refused a change lost five epochs

**Fixed.** A collector tries out the new sources before it stops any switch.

## How it showed

Found by a model that tested the operator's tools and had not written them. A router's new port was taken. The collector logged that it went on as before, but three epochs from before the change had no data.

## Cause

It stopped the old switch, which dropped the flows that it held, and only then failed to open the new source.

## Fix

`Sources.tryOut` and `checkTogether` find taken ports, wrong addresses and cards, damaged state and shared exporters first. A refused change is now tried again, since that disturbs nothing.

## Test

`ReconfiguredCollectorIT` demands that no input begins anew.

## Cost

A valid change still restarts that router's switch, which is `missing` from the epochs that it held.
