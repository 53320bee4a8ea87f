# I-912. One card's totals of losses ended the wait for all

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A meter lost 90% of a flood and had sent only its template. Beside another card's totals, 4 `ok` answers of 4 lacked the flood.

## Cause

The fix of [K-27](K-27-seldom-stated-losses.md) awaited one first statement for the whole router.

## Fix

It awaits one for each domain's template, and remembers their number over a restart.

## Test

`DeclaredLossesTest.oneCardsStatementsDoNotStandInForAnothersEvenAfterARestart`.

## Cost

A template that is never used keeps its router `missing` for two hours after each start, without `loses_nothing`.
