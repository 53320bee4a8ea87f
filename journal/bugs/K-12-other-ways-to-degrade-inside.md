# K-12. Other ways in which answers are degraded inside their envelope

**Open.** A flood of small packets, which adds many keys and few bytes, can degrade a sum of bytes inside its envelope. So can a router that begins to sample, or a fleet that grows. The stated bounds still hold.

## How it showed

Small packets to random addresses added 13% to one switch's bytes, and a sum was `degraded` with an epsilon of 9.2. In the last run with 4,000 switches, 14 of 23,665 answers were degraded inside their envelopes, which is not explained.

## Cause

An envelope limits bytes, and counters are spent on keys. Queries are not assessed again when a router begins to sample or the fleet grows.

## Fix

None has been tried yet. The fixes of [Q-8](Q-8-other-shape-inside-the-envelope.md) and [Q-9](Q-9-fallen-traffic-is-degraded.md) come first.

## Test

`InsideEnvelopeTest.aFloodOfSmallPacketsThatAddsFewBytesIsAnsweredAsAsked` is marked as expected to fail. `CrowdedSwitchTest` asserts the same degraded answer, with an envelope that no admission gave.

## Cost

None, since nothing has been changed.
