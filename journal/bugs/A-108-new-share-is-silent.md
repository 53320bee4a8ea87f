# A-108. With any switch out of service, a new rule on a share was silent for 40 s

**Fixed.** It fires with its first answer. It was also found as PF-104.

## How it showed

Found by a model that tested the clients and had not written them. The route came 41 s after the first answer with the flood, against 0.5 s with all switches up.

## Cause

A new rule awaited every enrolled switch, and raised no share until an answer was final.

## Fix

A rule reads its query's earlier answers, and notes which switches were not connected when it was added. See [Shares of the whole network](../shares-of-the-whole-network.md).

## Test

`WholeNetworkTest.aSwitchThatIsLongOutOfServiceDelaysNoNewRule` and `aNewQueryGoesByWhatTheFleetKnewOfAnAbsentSwitch`. Both cases were run again on real processes, and passed.

## Cost

None.
