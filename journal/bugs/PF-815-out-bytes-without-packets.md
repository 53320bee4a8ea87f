# PF-815. Replies were in no bound if only their bytes were exported

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. With element 23 and no 24, a victim of replies was absent from 6 `ok` answers of 6.

## Cause

The bound needed both counts.

## Fix

Bytes alone are in the bound, with a packet for each 20. Packets alone cost their epochs. `out_counts_are_forwarded` covers both, and either count can refute it.

## Test

`MiscountingExportersTest.repliesWithOnlyOneCountAreInTheBoundUnlessItIsOfForwardedTraffic`.

## Cost

That line, for a router with only one of the two elements.
