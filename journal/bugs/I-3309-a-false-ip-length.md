# I-3309. One false IP length removed an sFlow router

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A frame of 64 bytes that claimed 65,535, sampled once an epoch, kept the router out of every answer.

## Cause

It was taken for a merged packet, which has no bound.

## Fix

A packet that is longer than its sample's frame is one lost sample, in sFlow and IPFIX. An IP length of 0 in a jumbo frame did the same harm. At a router that is now lost as the segments that it could hold.
A frame that really is longer than the link allows, or whose length is not stated, still costs its epochs: merged packets are not independent samples, so we have no true bound for them.

## Test

`SflowFaintTracesTest.aForgedLengthCostsOneSampleAndNoEpoch`. Two tests there made a jumbo packet by forging its length, and now lengthen its frame too.

## Cost

None.
