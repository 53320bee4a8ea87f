# I-306. One unscaled record hid that all others were scaled

**Fixed.** A count that is no multiple of the rate only begins the test again.

## How it showed

Found by a model that tested the clients and connectors and had not written them. After one count of 1, every answer was 1,000 times too high.

## Cause

`ScaledCountDetector` was refuted for good.

## Fix

A later run of multiples proves it again. A healthy stream begins many runs, so such a run must have a chance under 10⁻¹⁸.

## Test

`MisleadingRecordsTest.oneUnscaledRecordDoesNotHideThatOthersAreScaled`. The first case passes on real processes.

## Cost

None.
