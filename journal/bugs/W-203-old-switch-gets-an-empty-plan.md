# W-203. Amid an upgrade, an old switch measured nothing and still contributed

**Fixed.** Switches of `0f1b7579` are refused.

## How it showed

Found by a model that tested upgrades and had not written them. With 301 queries and a new coordinator, a switch of `0f1b7579` restarted. Every later answer was `ok` and empty, in two runs. With 201 queries none was.

## Cause

A plan of 256 entries or more is now compressed, in a field that the old switch skipped. It took the plan's version without its entries.

## Fix, test and cost

As for [W-201](W-201-old-switch-ignores-new-filters.md).
