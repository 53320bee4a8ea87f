# A-991. A flood that followed a larger one never fired

**Fixed.** It fired with its first answer, and since [K-3002](K-3002-share-fires-for-a-bystander.md) fires once the router has reported or is no longer awaited.

## How it showed

Found on real processes by a model that had not written the code. A large flood ended as a small router that exports flows failed. A second flood had 59% of the network for 40 s. Eight `ok` answers listed it against a threshold of 30%, and no alert fired. With a healthy router it took 30 s.

## Cause

The fix of [A-942](A-942-reroute-raises-a-bystander.md) held every key to the last total that had the router, and the revision that would correct that never came.

## Fix

A key that has doubled is not held to a flood that has ended. See [Shares of the whole network](../shares-of-the-whole-network.md#traffic-that-vanishes).

## Test

`WholeNetworkTest.aFloodThatFollowsALargerOneFiresAtOnceWhateverBecomesOfASmallRouter`. On real processes the alert came 5 s after the flood began, with the router healthy, silent and killed.

## Cost

That section names the two coincidences that remain.
