# V-3006. One slow machine added about 700 ms to every wait

**Fixed.** Found by a model that ran 4,000 real switches and had not written the code. K-3027 is the same.

## How it showed

With up to 1.4% of the switches far behind, every epoch was declared at about 970 ms or at the cutoff, though nine tenths of the seals had been read by 184.

## Cause

[A traced run](../runs/real-fleet-traced.md) found two. An epoch that was likely to need a revision waited for its spare copies until 930 ms. And a switch that had caught up a little was awaited again in the middle of a close, which also withdrew the standing merge.

## Fix

First answers [no longer wait for copies before their merge](K-2021-large-epochs-do-not-wait-for-copies.md). A switch that is too far behind at the close [is not awaited again in that epoch](../one-schedule.md).

## Test

`SwitchesBehindTest`.

## Cost

A switch that catches up just after a close may be in that epoch's revision, and not in its first answer.
