# W-201. Amid an upgrade, old switches ignored new filters, and answers were `ok` and wrong

**Fixed.** This build speaks `highwater/8`, and refuses `0f1b7579`.

## How it showed

Found by a model that tested upgrades and had not written them. With new coordinators and switches of `0f1b7579`, a key whose true value was 0 under `not dst_ip` was listed at 43 MB, in every answer of two runs. With the switches upgraded too, none was wrong.

## Cause

Windows, negation and routing fields added fields to the plan, which an old switch skips. The merge's messages and the plan's compression changed too. All kept the name `highwater/7`, so the builds took each other for their own kind.
The test of rolling upgrades compares this build with a patched copy of itself, and so could not notice.

## Fix, test and cost

`WireVersion` speaks only 8. A state that names no version counts as 8, since all coordinators are upgraded together. `SwitchPortIT.anotherWireVersionIsRefusedAndTheLogSaysWhy` now offers `highwater/7` too.

Speaking both was rejected. It would keep the old merge and the old plan beside the new ones, and `0f1b7579` cannot tell its version to `upgrade finalize`.

So the upgrade from `0f1b7579` stops all coordinators once, and a switch is `missing` until it is upgraded. This also mends [W-202](W-202-mixed-coordinators-lose-distinct-counts.md) and [W-203](W-203-old-switch-gets-an-empty-plan.md).
