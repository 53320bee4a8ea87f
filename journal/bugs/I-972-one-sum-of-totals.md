# I-972. A rise of one card's total went unnoticed over a restart

**Fixed.**

## How it showed

Suspected by a model that read the fixes for inputs and had not written them. Two cards had lost 100 and 5 packets. After a restart of the switch they stated 100 and 9, and `loses_nothing` stayed in force. On real processes, 5 `ok` answers of 5 then had 500 packets for 5,000.
A model that tested the clients and connectors found it too, as I-941. Its case is now `missing` in all 12 epochs.

## Cause

The fix of [I-914](I-914-loss-over-a-restart.md) saved one sum, and compared it only at each template's first record. A card whose total was cleared also hid another's rise. Within one run, a total that was cleared and had risen again voided nothing.

## Fix

`LossMemo` saves a digest of each scope's totals. Any total that has changed and is not 0 voids the line. A file with the old sum is still read, but that sum is not compared.

## Test

In `DeclaredLossesTest`, `eachCardsTotalIsComparedOverARestart` and `soDoesATotalThatWasClearedAndHasRisenAgain`. `aMemoWithOneSumIsStillRead` and `aNewProcessThatHasLostSinceTheLastRunVoidsTheLine` pass either way.

## Cost

Each line of the `.streams` file grows by 16 bytes for each scope.
