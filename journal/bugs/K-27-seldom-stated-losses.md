# K-27. Losses that a router states seldom are in no bound

**Fixed.**

## How it showed

Found by a model that reviewed the project's record and code. Statements 60 s apart gave half the truth.

## Cause

Epochs waited about 29 s for one.

## Fix

They now wait up to 89 s, and a router that states its losses at all is `missing` without a statement that covers the epoch (`DeclaredLosses`).
The switch and `source check` print `loses_nothing: true` for a router that cannot state them more often. A total that rises voids that line until the switch restarts.

Before its first statement reaches a switch, nothing shows that a router has such totals.

## Test

`MiscountingExportersTest.lossesThatAreStatedEveryTenMinutesAreNotTakenForNone`, `DeclaredLossesTest` and `MisleadingRecordsTest`. On real processes the case is `missing`, and a router with the line is right.

## Cost

Later revisions for such routers, and one line for those whose statements cannot come in time.
