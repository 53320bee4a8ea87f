# I-979. By arrival, a line card whose uptime is near its header's is placed by that header

**Open.** With `stamp_by_arrival`, a NetFlow router is `missing` if its records' uptimes are between about 85 s and 31 minutes behind its header's, and a smaller offset that no record shows moves its flows by as much.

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
