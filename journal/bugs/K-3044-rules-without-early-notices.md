# K-3044. Nothing showed which rules get early notices

A model that worked as an operator added rules to 488 sums, and 36 got notices, which is all that their budget holds. One flood alerted in 0.8 s with them, and in 3.7 s without. Only a field of each query's JSON told the two apart.

## Fix

A rule states `gets_early_notices`. `alert list` has the column `EARLY`, and the console says "early notice" in place of the rule's wait. `status` counts the rules on keys that get none, as `rules_without_early_notices`, and points to that list. The budget is unchanged. The count costs one lookup for each rule.

## Test

`AlertDeliveryTest.aRuleSaysWhetherItGetsEarlyNotices` checks both fields. No test reads the column, the line of `status` or the console's cell.
