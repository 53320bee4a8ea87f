# PF-7. A switch can pass 2 Mbps on the wire

**Open.** After packet loss or a short cut, a switch's retransmissions and what waited in its socket leave together with new reports. One second had 364,347 bytes, where 250,000 are allowed.

## How it showed

The figure is of TCP payload at the switch's own interface, in `lab chaos --seed 7310 --isolate --workload wide,switches=6,load=0.25 --faults 18 --kinds switch-loss`. The switches' own meters stayed within the budget.
A switch with helper threads also holds 32 batches that are not charged as counters.

## Cause

`Pacer` charges bytes when they are handed to a socket, and never charges retransmissions.

## Fix

None has been tried yet. Keep bytes charged until they are acknowledged, with a margin for sending them again. Charge the batches, or make them smaller.

## Test

`OutagesTest.whatWaitedInASocketKeepsWithinTheBudgetOnTheWire` is marked as expected to fail, and its control has no cut. The simulation has no retransmissions.

## Cost

None, since nothing has been changed.
