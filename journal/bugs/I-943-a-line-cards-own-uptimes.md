# I-943. By arrival, flows with a line card's own uptimes were in the wrong epoch

**Fixed.** `stamp_by_arrival` is removed.

## How it showed

Found by a model that tested the clients and connectors and had not written them. NetFlow's records had uptimes 2 hours behind their header's, or 2 minutes ahead. A burst was listed two epochs late, and 8 `ok` answers of 12 were wrong.

## Cause

The fix of [I-918](I-918-unusable-uptimes-by-arrival.md) let every record that does not fit its header end on arrival, however long it had been idle.

## Fix

Only an uptime of 0 does so now. Others keep their distances, and are placed by the timeouts, as IPFIX's are. On real processes both cases are right in all 12 epochs.
A card that is off by so little that every record fits its header is still placed by that header. Its records are those of flows that idled for another time.

## Test

`MiscountingExportersTest.byArrivalALineCardsOwnUptimesKeepTheirDistances`.

## Cost

Such a router needs a stated timeout and a flow that reaches it ([I-609](I-609-arrival-without-a-long-flow.md)).

## How it ended

Each fix to placing flows by their arrival moved the error elsewhere, so the setting and its code went, with the tests named above. Flows count by their own times, and a router without usable times is `missing`. `MiscountingExportersTest.cardsWhoseUptimesCannotBeTheHeadersKeepTheSwitchMissing` and `uptimesOfZeroFiveMinutesAfterABootKeepTheSwitchMissing` hold that. See [Stated facts about flows](../stated-facts-about-flows.md).
