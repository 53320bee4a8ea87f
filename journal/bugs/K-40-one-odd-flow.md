# K-40. One odd flow takes a switch out of queries on ports

**Open.** One flow record without its ports, which any sender can cause, makes its switch `missing` from queries on ports.

## How it showed

Found by a model that reviewed the project's record and code. With SCTP behind a real probe.

## Cause

The whole epoch's ports become unknown.

## Fix

None was tried. `InputLoss.partlyRead` could bound them.

## Test

Marked in `VendorRecordsTest`.

## Cost

None.
