# A-117. The same `alert add` gave two rules

**Fixed.** It gives the same rule.

## How it showed

Found by a model that tested the clients and had not written them. A slow router joined between the two commands.

## Cause

A rule notes whether the fleet has slow exports, and that note was compared as part of the request.

## Fix

`AlertState.isRepeatOf` compares only what was asked. Older log entries are compared as before.

## Test

`AlertDeliveryTest.theSameRuleIsNotAddedAgainThoughTheFleetIsDescribedAnew`. The case was run again on real processes, and passed.

## Cost

None.
