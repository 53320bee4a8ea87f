# PF-819. A flood at one switch, on a port that all switches carry, got low envelopes

**Fixed.** A filtered sum's envelope now covers what each switch's own sample of the last epoch shows.

## How it showed

Found by a model that checked the promises and had not written the code. Twelve switches each had a tenth of their small packets from port 53, and a flood of large ones entered at one.
After its first and second epochs, all 125 envelopes on that port were 0.28 to 0.55 of the last whole epoch's bytes.

## Cause

The estimate pools three epochs unless the whole fleet's count of matching rows has risen, and takes one mean size for the records of all switches.

## Fix

`EpochSample` scales each switch's matching rows of its last whole epoch, and of a newer forecast, by their own sizes. An envelope is at least the headroom times that, less one standard error.

## Test

`UnevenTrafficTest.largePacketsFloodOneSwitchOnAPortThatAllCarry` fails without the fix.

## Cost

A snapshot holds one or two more samples, and a filter is run over them. `wide`, `kestrel` and `dense` admit as many queries as before.
