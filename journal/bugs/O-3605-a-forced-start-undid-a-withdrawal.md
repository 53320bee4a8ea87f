# O-3605. A forced start announced a blackhole that an operator had withdrawn

**Fixed.** Found by a model that tested backup and recovery, and had not written them.

## How it showed

The start came after more than the hold-down, and the withdrawn route was back.

## Cause

The key fired anew with another first epoch, which the withdrawal did not match. A restore allowed for that, and a forced start did not.

## Fix

Both now let withdrawals hold for alerts that begin in their first five minutes.

## Test

`RuleChangesTest.aWithdrawalOutlastsAForcedStartThatCameAfterTheHoldDown`.

## Cost

A new flood on that key in those minutes needs an approval.
