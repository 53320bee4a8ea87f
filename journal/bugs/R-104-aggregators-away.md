# R-104. Reports were given up while the voters worked and the aggregators were away

**Fixed.** That time no longer counts against an epoch.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

Both aggregators were paused for 100 s, and seven epochs stayed `no_data`. And when a coordinator was cut off with three switches for 90 s, only the last 40 s were revised.

## Cause

The window stood still only while answers were overdue, or the node itself was out of touch. The voters published `no_data` or partial answers, so neither held.

## Fix

A view without aggregators stops the time. Switches that vanish while an aggregator is out of reach keep their epochs [unfinished](../finished-epochs.md) (`CutOffSwitches`), for ten minutes, and while half of the room for an outage is free.

## Test

`OutagesTest.noEpochIsLostWhileTheVotersWorkWithoutAnAggregator` and `aSwitchThatIsCutOffWithACoordinatorLosesNoEpoch`. `aDeadSwitchKeepsNoEpochOpenBeyondItsTime` is the healthy case.

## Cost

See [when an epoch is finished](../finished-epochs.md#cost).
