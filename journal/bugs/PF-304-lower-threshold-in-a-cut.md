# PF-304. Lowering a threshold during a switch's cut loses that switch's late reports

**Open.** A switch that is cut off while a query is edited to ask for more, however little, or to another kind of threshold, is missing from that query until it hears of the edit.

## How it showed

Found by a model that checked the promises and had not written the code, after the fix of [R-106](R-106-renaming-loses-late-reports.md).

A switch was cut off for 20 s, and a share went from 0.01 to 0.0099. Seven queries with other edits got the switch in revision 1, and this one never did.

## Cause

`Query.asksNoMoreThan` compares the two versions, and not the error that the report declares.

## Fix

None was built. Counting every such report would give true answers, but could make them `degraded` inside their envelopes. Counting it only where the answer stays within epsilon needs the merge's result, and the contributors are fixed before the merge. So it takes a second merge, without that switch, whenever the first is too wide.

## Test

`OutagesTest.soIsOneThatIsCutOffWhileAThresholdIsLoweredALittle` is marked as expected to fail.

## Cost

None.
