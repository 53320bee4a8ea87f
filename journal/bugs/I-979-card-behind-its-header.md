# I-979. By arrival, a line card whose uptime is near its header's is placed by that header

**Closed as a limit.** A line card's uptime is [taken to be on its header's clock](../../docs/reference/input-limits.md).

## How it showed

Found with a further case by the model that found [I-943](I-943-a-line-cards-own-uptimes.md). With records 2 minutes behind, the router was in 0 epochs of 12, for `records_late`. The smaller offsets are known from the code alone.

## Cause

An uptime that fits its header is taken to be on the header's clock.

## Fix

None is possible from the records. An exporter with one clock, whose flows all wait that much longer, sends the same bytes at the same times. Its flows would be counted late if the header were ignored.

## Test

`MiscountingExportersTest.soDoThoseOfACardThatBootedTwoMinutesLater` is marked.

## Cost

None.

## How it ended

The error does not need `stamp_by_arrival`, which is removed: any NetFlow record is placed by its header. Refusing would exclude NetFlow. `MiscountingExportersTest.aLineCardsUptimesAreTakenToBeOnItsHeadersClock` tests the stated behaviour. See [Stated facts about flows](../stated-facts-about-flows.md).
