# K-27. Losses that a router states seldom are in no bound

**Fixed.** `loses_nothing` is removed.

## How it showed

Found by a model that reviewed the project's record and code. Statements 60 s apart gave half the truth.

## Cause

Epochs waited about 29 s for one.

## Fix

They now wait up to 89 s, and a router that states its losses at all is `missing` without a statement that covers the epoch (`DeclaredLosses`).
The switch and `source check` print `loses_nothing: true` for a router that cannot state them more often. A total that rises voids that line.

That line is a forecast, and a flood can prove it wrong. Until the next statement the router then sends what one with less traffic does, so it can only be believed or left out. `aLossThatTheOperatorDidNotForeseeIsNotTakenForNone` is marked.

Three ways round that guard were found by reading it, and closed:

- A restarted switch forgot that the router has totals, and contributed without the line until the next statement.
- It forgot a loss too, and so believed the line again at a router that was still losing. Both are now in its `.streams` file, until the router's totals are cleared.
- A template of totals, ahead of its first record, went unread.

Removing the line would close the rest, and leave every router that cannot state its totals each 85 s `missing` for good.

## Test

`MiscountingExportersTest.lossesThatAreStatedEveryTenMinutesAreNotTakenForNone`, `DeclaredLossesTest` (with `aRestartForgetsNeitherTheTotalsNorALossThatTheyStillShow`) and `MisleadingRecordsTest`. On real processes the case is `missing`, and a router with the line is right.

## Cost

Later revisions for such routers, and one line for those whose statements cannot come in time. One whose totals are turned off while its switch is stopped is `missing` for two hours without the line.

## How it ended

The setting was a forecast, and no check on it can come before the first loss. A router with totals of losses now always needs a statement that covers the epoch. `DeclaredLossesTest.totalsThatComeTooSeldomKeepTheSwitchMissing` and `lossesAfterAFirstOneAreNotTakenForNone` hold that. See [Stated facts about flows](../stated-facts-about-flows.md).
