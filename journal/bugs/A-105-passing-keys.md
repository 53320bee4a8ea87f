# A-105. Passing keys kept a steady flood from ever firing

**Fixed.** A key that has lasted goes before any that is only waiting.

## How it showed

Found by a model that tested the clients and had not written them. With `--for 15s`, 70 larger keys were each listed for one epoch. A flood in 12 answers running got no alert.

## Cause

The rule's 100 places went to the largest keys, and those that the same answer dropped still counted as taken.

## Fix

Dropped keys are freed first. That alone fails with over 100 passing keys, so `giveRoomToLastingKeys` also finds a key's run in the stored answers, and gives it a waiting key's place.

## Test

`WholeNetworkTest.largerKeysThatPassDoNotKeepASteadyOneFromFiring`. The case was run again on real processes, and passed.

## Cost

A rule with `--for` reads earlier answers while it has keys without a place.
