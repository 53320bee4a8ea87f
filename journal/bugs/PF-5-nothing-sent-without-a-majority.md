# PF-5. Without a majority switches send nothing, and the busiest lose epochs

**Open.** While the coordinators cannot reach each other, a busy switch's send buffer overflows, though it still reaches them all. It is then absent from those epochs for good.

## How it showed

The coordinators lost each other for 60 s. Two epochs never got one busy switch in any revision, and eight more lacked it in revision 0.

## Cause

`Uplink` sends only to a home that is serving, which needs a majority. The 2.5 MB then fill up, and `SendBuffer` drops whole epochs, while the coordinators have memory to spare.

## Fix

None has been tried yet. A coordinator without a majority should go on storing and acknowledging frames, since storing needs no agreement.

## Test

`OutagesTest.aBusySwitchLosesNoEpochWhileItsCoordinatorsCannotReachEachOther` is marked as expected to fail.

## Cost

None, since nothing has been changed.
