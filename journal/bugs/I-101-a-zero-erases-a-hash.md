# I-101. A flood on one address was miscounted

**Fixed.** Flows and line cards are told apart again.

## How it showed

Found by a model that tested the inputs and had not written them. A steady flood from 2,000 sources was wrong in 14 epochs of 14.

## Cause

`Hashing.mix(a, 0)` is the same for every `a`, and `traffic` called it without secrets.

## Fix

All its callers there use `Hashing.chain`, a bijection of either argument. The product's other callers mix in a secret or a constant. The simulation's were left, since they make seeded workloads.

## Test

`HeldFlowsTest`, `MisleadingRecordsTest.theLossesOfLineCardsAddUp`. With the real probe the symptom was gone, but on overloaded cores one or two epochs were 1 to 3% off, in the control too. That was not traced.

## Cost

None on the packet path or the wire.
