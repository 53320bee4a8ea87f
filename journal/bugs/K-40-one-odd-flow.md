# K-40. One odd flow took a switch out of queries on ports

**Fixed.** Packets without their ports are in the bound, and the switch contributes.

## How it showed

Found by a model that reviewed the project's record and code. With SCTP behind a real probe. 19 cut samples did the same.

## Cause

The whole epoch's ports became unknown.

## Fix

They are declared as partly read, as a capture does. At a sampling router the first 18 count as lost samples. Beyond those, the margin is the most traffic that such samples can stand for, by Chernoff's bound at e⁻⁵⁰.
Taking all for lost was rejected: a sender could then take the switch out of every query.

## Test

`VendorRecordsTest.oneOddFlowTakesNoSwitchOutOfQueriesOnPorts`, `FlowFieldsTest` and `SflowCollectorTest.samplesThatAreCutBeforeTheirPortsAreInTheBound`. A case like the first passes on real processes.

## Cost

Much such traffic degrades queries on ports. With sampling the margin is at least 100 samples of the largest size.
