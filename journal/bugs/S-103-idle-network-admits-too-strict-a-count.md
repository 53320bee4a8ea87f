# S-103. An idle network admitted a distinct count that could not be met

**Fixed.** Its envelope has only the pairs among which its epsilon can be met, and it is refused if there are none.

## How it showed

Found by a model that tested the switch and had not written it. "Over 20 destinations, within 1%, delta 1e-9" got an envelope of 51,776 pairs. With 48,000, every answer was `degraded`, and blamed the envelope.

## Cause

The test of accuracy was skipped on an idle network, since it assumes two billion pairs. Nothing else limited the envelope by accuracy. The reason never compared its two figures.

## Fix

`CostModel.withinAccuracy` lowers first envelopes and their growth. On an idle network the test of accuracy uses that envelope. The reason blames the envelope only if it was passed, or pairs were sampled.

## Test

`InsideEnvelopeTest.anIdleNetworksEnvelopeHasOnlyThePairsThatCanBeCountedAsAsked`.

## Cost

Such counts get smaller envelopes.
