# I-3307. A wrapped count of jumbo packets was believed

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A flow of 3.7 Gbit/s in packets of 9,000 bytes wrapped 32 bits, and was not listed.

## Cause

Packets were taken to have at most 1,500 bytes until a record showed more, which a wrapped record hides.

## Fix

Wraps are bounded by the longest packet that the settings allow, in records that are only bounded too.

## Test

`UncountedTrafficTest.aCountOfJumboPacketsThatHasWrappedIsInTheBound`. The test of a count that cannot have wrapped now states `max_packet_bytes`.

## Cost

Without `max_packet_bytes`, a 32-bit record of over 466,000 packets widens the bound of bytes, where 2.8 million did.
