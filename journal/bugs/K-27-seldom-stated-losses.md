# K-27. Losses that a router states seldom are in no bound

**Open.** If a router states its losses less often than every 85 s and is given `loses_nothing: true`, its first loss leaves answers too low until its next statement.

## How it showed

Found by a model that reviewed the project's record and code. Statements 60 s apart gave half the truth.

## Cause

Epochs waited about 29 s for one.

## Fix

They now wait up to 89 s, and a router that states its losses at all is `missing` without a statement that covers the epoch (`DeclaredLosses`).
The switch and `source check` print `loses_nothing: true` for a router that cannot state them more often. A total that rises voids that line until the switch restarts.

That line is a forecast, and a flood can prove it wrong. Until the next statement the router then sends what one with less traffic does, so it can only be believed or left out. `aLossThatTheOperatorDidNotForeseeIsNotTakenForNone` is marked.

Before its first statement reaches a switch, nothing shows that a router has such totals.

## Test

`MiscountingExportersTest.lossesThatAreStatedEveryTenMinutesAreNotTakenForNone`, `DeclaredLossesTest` and `MisleadingRecordsTest`. On real processes the case is `missing`, and a router with the line is right.

## Cost

Later revisions for such routers, and one line for those whose statements cannot come in time.
