# R-3. A spread flood on one victim is merged on one core

**Open.** A flood with forged sources that enters at thousands of switches, all for one address, can take 3 to 8 s to merge, however many cores there are.

## How it showed

With real meters for 3,000 switches at 20,000 packets a second each, every coordinator had one task of 1.6 to 2.3 s, and then one reducer had one of 1.2 to 1.6 s. The answer's value was right.

## Cause

Rows are partitioned by key, so one key is one task in `RowScan` and one in `Reducer`. `CouponSets` repeats a coupon for each switch, so combining saves nothing. The time budget assumes that work divides evenly.

## Fix

None has been tried yet. Count senders for each key and coupon while scanning, and divide a heavy key among tasks by the range of its coupons.

## Test

`SpreadFloodTest` is marked as expected to fail. On a fast processor its longest task took 1,308 ms against a limit of 1,230, so it could have passed by chance. It now also asks that no task has over an eighth of the work.

## Cost

None, since nothing has been changed.
