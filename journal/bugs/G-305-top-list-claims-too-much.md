# G-305. A top list claimed more than its bounds showed

**Fixed.** Each row has its best and worst rank.

## How it showed

Found by a model that used the console in a browser, as an operator would. A top 10 whose `unlisted_upper` was above its last rows' `lower` said "These are the top 10". No row had a rank.

## Cause

The sentence depended only on the number of rows.

## Fix

Rows show the answer's `rank`, or work it out from the bounds of an older answer. The sentence says how many keys are surely among the top.

## Test

`ConsoleClaimsIT.aTopListSaysWhichRanksAreSureByItsRanksOrElseItsBounds`.
