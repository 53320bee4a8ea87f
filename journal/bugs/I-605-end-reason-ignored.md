# I-605. One record made two long timeouts trusted for good

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. After one record that looked cut while idle, but gave another reason for its end, 6 answers of 6 lacked a held flood.

## Cause

The fix of [I-301](I-301-two-timeouts-of-a-minute.md) ignored flowEndReason, and its evidence never lapsed.

## Fix

The record must give the active timeout as its reason, or none, and holds for ten minutes. What such a record can still hide is I-301.

## Test

`HeldFlowsTest.onlyTheActiveTimeoutsOwnRecordShowsThatItCutsIdleFlows`.

## Cost

None in 600 random routers.
