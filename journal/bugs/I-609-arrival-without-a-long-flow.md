# I-609. Routers that are stamped by arrival were `missing` without a long flow

**Fixed.** `stamp_by_arrival` is removed.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. Routers with only short flows were in 0 epochs of 6: one with a wrong clock, which had contributed before, and one with only uptimes.

## Cause

The fix of [I-109](I-109-stamped-by-arrival.md) took a clock that was not placed within 250 ms for unusable.

## Fix

A clock that is placed within a second, as headers always do, now counts, with that second in the bound (`CoarseSpread`). Of 8,400 epochs of random routers with only uptimes, those `missing` for this reason fell from 269 to 16, and 533 are degraded.
That limit is now 2.25 s, which covers scans a second apart, and the bound has only the doubt that there is.

Uptimes of flows that all wait out the idle timeout are those of flows that are exported at once, as at the end of TCP. Using flowEndReason to tell them apart was not tried.

## Test

`MiscountingExportersTest.flowsThatWaitForScansAreHeldUntilAPromptOnePlacesThem`. `uptimesOfFlowsThatAllEndIdleArePlacedToo` is marked. So is `RecordsOwnTimesTest.soDoesOneWithUptimesAndNoStatedTimeout`, which passed before I-109 was fixed. `withoutAStatedTimeoutItIsMissingOrRight` holds the same exports to no wrong answer.

## Cost

Such a router has about a fifth of its traffic in the bound.

## How it ended

Each fix to placing flows by their arrival moved the error elsewhere, so the setting and its code went, with the tests named above. Flows count by their own times, and a router without usable times is `missing`. `MiscountingExportersTest.cardsWhoseUptimesCannotBeTheHeadersKeepTheSwitchMissing` and `uptimesOfZeroFiveMinutesAfterABootKeepTheSwitchMissing` hold that. See [Stated facts about flows](../stated-facts-about-flows.md).
