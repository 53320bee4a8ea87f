# A-992. A router that died just after a reroute raised a bystander

**Fixed.** Traffic that may have moved to a router counts until that router is out of service.

## How it showed

Traffic moved to a late router, which failed before it reported any of it. After 100 s a steady customer with 4.5% fired a rule on 30%.

## Cause

The last total that had the router counted only for as long as a revision could come.

## Fix

It counts for the five minutes for which any absent switch does. Only a fall within 100 s of the router's last report is charged to it.

## Test

`WholeNetworkTest.aRouterThatDiesJustAfterTrafficMovedToItRaisesNoBystander`.

## Cost

After such a fall, a key that has not doubled needs its share of the old total for five minutes.
