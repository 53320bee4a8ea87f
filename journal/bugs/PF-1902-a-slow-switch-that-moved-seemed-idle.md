# PF-1902. A large slow switch that changed homes was taken to be idle

**Fixed.** It was in no release.

## How it showed

Found by reading `SlowSwitches`, by a model that had not written it. In a unit test, a slow switch with a fifth of the fleet's bytes changed homes after its last progress message, and was no longer awaited. The limit is 0.1%.

## Cause

Each heartbeat replaced all that its home had said of slow switches' traffic, so the figure went when the switch left. The new home had heard no progress, which is also how an idle switch looks, and so told of no traffic.

## Fix

A home's figure for a switch stays for that epoch, until the same home gives another. The largest of any home counts, as before.

## Test

`SlowSwitchesRuleTest.aLargeSlowSwitchIsAwaitedThoughItsNewHomeHasHeardNoneOfItsProgress` fails without the fix.

## Cost

None.
