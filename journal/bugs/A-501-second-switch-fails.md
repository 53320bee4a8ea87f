# A-501. A route went in mid-flood when a second switch failed

**Fixed.** An alert waits for every switch that has gone since its key was last listed.

## How it showed

Found by a model that tested the clients and connectors, and had not written them. 14 Gbps entered at two switches. One was killed, and restarted just as the other was. The blackhole was withdrawn 66 s later, though no answer had had both.

## Cause

`AlertTracker` suspected only the switches that went together with the key. When those returned, the doubt ended.

## Fix

Switches that go while a key is in doubt are suspects too. The five minutes still count from the first, so switches that fail in turn cannot keep an alert for ever.

## Test

`WholeNetworkTest.aFloodIsNotResolvedWhenOneOfItsSwitchesReturnsAndAnotherHasGone`.

## Cost

None.
