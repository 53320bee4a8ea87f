# Y-9. `apply` refused files that fit in their own order

**Fixed,** before any release had it.

## How it showed

Real processes refused three files after the fix of [Y-5](Y-5-a-refused-apply-changed-the-rest.md).

1. One made a query coarser, and then added another that needed the freed room. Every run was refused.
2. An owner had one query and a quota of two. The file replaced that query and added a second. The addition went first, and left the replacement no room for both.
3. One had 42 queries with 3,000 prefixes each. It ended with "at most 4194304 bytes", which named no query. Such an error also skipped the taking back.

## Cause

The rehearsal priced each change beside what stood. All additions went before all replacements. A batch was limited by its count alone.

## Fix

The rehearsal notes each budget in which an earlier change costs less than what it replaces. A query that is short of such a budget is left to the real run, which takes the changes back if it still does not fit.
Adding up the freed room was rejected, since a budget is short on one switch, and a cost is that of the dearest.

Only the additions above the first replacement go before it. The others go after the last, so no change has less room than in the files' order. The price is that a late refusal of one of those leaves the replacement in force.

A batch ends at a million characters.

## Test

`RefusedChangesTest` has one for each case. On real processes the first two files now apply in one run. The third does not fit, and gets a refusal that is taken back.
