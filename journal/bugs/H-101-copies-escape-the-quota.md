# H-101. One operator could hold the whole fleet, past her quota

**Fixed.** A query counts against a quota with at least what it would take alone.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. An operator submitted a query, submitted it again, and cancelled the first. After five such steps she held all of a switch's counters with a quota of 25%, and `/v1/me` said 0.6%.

## Cause

A query's share was what it added to the plan, which is almost nothing on a shared measurement. The payer's share went with its cancel, while the measurement stayed.

## Fix

`Verdict.quotaCost` is, for each budget, the larger of what the query adds and what it would take alone. Quotas and offers use it. The budgets still gain from sharing.

Two other ways were considered and not built. Charging an owner only her largest share on each measurement would leave answer keys, plan entries and window memory uncharged, unless receipts saved those apart. Passing a share on at a cancel would let an owner copy others' queries for nothing, and inherit more than her quota.

## Test

`AccessTest.aCopyThatOutlastsItsOriginalCountsAgainstTheQuotaInFull`.

## Cost

An owner whose own queries share a measurement pays for each, and may need a larger `--max-share`. Queries that were saved earlier keep their saved share until an edit prices them again. No format changes.
