# I-608. One sample from a router to itself made it a probe

**Fixed.**

## How it showed

Found by a model that tested the input fixes and had not written them. A router with jumbo frames sent one sample that named no port, and was `missing` from then on.

## Cause

A fix of I-36 took any one such sample for pmacct's.

## Fix

An agent that names an input port is no probe, whichever sample came first.

## Test

`SflowTwinHistoriesTest.aRoutersPacketToItselfDoesNotMakeItAProbe`.

## Cost

None.
