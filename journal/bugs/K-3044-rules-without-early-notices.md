# K-3044. Nothing showed which rules get early notices

A model that worked as an operator added rules to 488 sums, and 36 got notices, which is all that their budget holds. One flood alerted in 0.8 s with them, and in 3.7 s without. Only a field of each query's JSON told the two apart.

## Fix

A rule states `gets_early_notices`. `alert list` has the column `EARLY`, and the console says "early notice" in place of the rule's wait. The budget is unchanged, and the status, which lists no rules, does not show it. The fix costs nothing.

## Test

`AlertDeliveryTest.aRuleSaysWhetherItGetsEarlyNotices` checks the field. No test reads the column or the console's cell.
