# A-944. A healthy router whose delay grew raised a `degraded` alert

**Fixed.** A rule waits 100 s for as long as revisions steadily lag.

## How it showed

Found on real processes by a model that tested the connectors and had not written them. The only router's delay grew from 22 to 77 s. The webhook heard "no switch contributed" for epochs that all became `ok`.

## Cause

A rule waited 100 s only soon after its start, or after a revision that was over 40 s late.

## Fix

It also does if a revision comes after the next epoch's answer, and the last eight final epochs were all revised. Asking the fleet which switches listen for flows was rejected, since two leaders could then [take epochs as final at different points](../shares-of-the-whole-network.md#why-rules-keep-their-own-wait).

## Test

`WholeNetworkTest.aSteadilyLateRouterIsAwaitedLongerThanASwitchThatIsASecondLate`, which failed without the fix.

## Cost

When such a router dies, alerts that are due to be resolved wait a minute longer, once. A router that has been under 5 s late is awaited for 40 s, like any switch.

## Since

[The roster](../switch-roster.md) has replaced this fix. Its tests still hold.
