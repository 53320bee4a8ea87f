# A-1101. A flood that began under a larger one waited five minutes

**Fixed.** It fires once the router is known to be gone.

## How it showed

A flood of 10,000 hid one of 1,500 from a share of 30%. The larger ended as a small router failed. The other then had 59% of the network in every `ok` answer, and its alert waited five minutes. So did an attack that changed its target within one epoch.

## Cause

A key had to have doubled since the last answer with the router. That answer's threshold was raised by the larger flood, so it bounded the key too loosely to show a rise.

## Fix

If the router is gone and listed keys explain the fall, the rise may be shown by any answer of the last six minutes. The one with the least total is used.
The first attempt did not ask that listed keys explain the fall. Reading it again showed that any key which began in the minutes before a reroute to a dying router would have been raised.

## Test

`WholeNetworkTest.aFloodThatWasHiddenByALargerOneFiresOnceTheRouterIsGone` fails without it. `aKeyThatWasNeverSeenToRiseIsNotRaisedWhenALargerOneGoesWithARouter` and `aKeyThatBeganMinutesBeforeUnlistedTrafficMovedToADyingRouterIsNotRaised` are its controls.

## Cost

A customer that starts up under a listed flood is raised if that flood moves to a router which then fails. A router that only falls silent is known to be gone after up to 110 s, and the hidden flood waits that long.
See [the pairs of histories](../shares-of-the-whole-network.md#which-of-the-limits-are-real).
