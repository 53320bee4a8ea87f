# PF-959. A distinct count that is thinned in mid-epoch can overstate its `traffic` many times

**Fixed.** The answer's keys and bounds were true. Its `traffic`, which is an estimate, could be far too high.

## How it showed

A real switch on `xdp://` had one count of sources by destination port, with an envelope of 31,086 pairs. Then 300,000 SYNs came from 150,000 sources within 0.4 s.
The answer was `degraded`, as is allowed beyond the envelope, and its interval of 37,593 to 320,531 held the truth. But `traffic.total` was 9,264,674, which is 62 times the pairs and 31 times the packets.
That happened in one of three such floods. The other two gave 152,801 and 215,719.

## Cause

The reason said "it reported 0.0445% of pairs, not 5.45%, with 4123 pairs reported in all". At that probability about 67 pairs are due, so nearly all had been sent before the cut fell.
`PairSender.reported` counts those too, and `AnswerBuilder.traffic` divides the whole count by the last probability.

`EnvelopeGrowth` reads the figure, and the query's envelope rose to 586,610 pairs. It is capped by a multiple of admission's own estimate. A query's `part_of_envelope` has the figure too.

One thinned switch did the same to a whole fleet's figure, since every switch's pairs were divided by the lowest probability.

## Fix

A switch divides each new pair by the part that its cut let through as the pair came, and a thinned count's summary carries that sum. The merge adds up the switches' own estimates, and the bounds use the same count as before.
Weighing each pack by its level at the merge would need no new figure, but it would read low, since a surge's higher bands are discarded unsent. Counting the pairs below the last cut would cost a scan, and rest on the fewest samples.

A repeat that a full duplicate filter lets through still counts again, as it does in an answer that is not thinned.

## Test

`InsideEnvelopeTest.aCountThatIsThinnedInMidEpochStatesItsTrueTraffic` floods one switch of one and of four with two million pairs, late in an epoch. The figure must be within 5%, and the old formula gives 7.5 and 8.6 times the truth.

## Cost

A thinned count's summary is about 3 bytes longer.
