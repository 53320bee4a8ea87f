# PF-959. A distinct count that is thinned in mid-epoch can overstate its `traffic` many times

**Open.** The answer's keys and bounds are true. Its `traffic`, which is an estimate, can be far too high.

## How it showed

A real switch on `xdp://` had one count of sources by destination port, with an envelope of 31,086 pairs. Then 300,000 SYNs came from 150,000 sources within 0.4 s.
The answer was `degraded`, as is allowed beyond the envelope, and its interval of 37,593 to 320,531 held the truth. But `traffic.total` was 9,264,674, which is 62 times the pairs and 31 times the packets.
That happened in one of three such floods. The other two gave 152,801 and 215,719.

## Cause

The reason said "it reported 0.0445% of pairs, not 5.45%, with 4123 pairs reported in all". At that probability about 67 pairs are due, so nearly all had been sent before the cut fell.
`PairSender.reported` counts those too, and `AnswerBuilder.traffic` divides the whole count by the last probability.

`EnvelopeGrowth` reads the figure, and the query's envelope rose to 586,610 pairs. It is capped by a multiple of admission's own estimate. A query's `part_of_envelope` has the figure too.

## What is left

The summary could carry the switch's own estimate of its pairs, or the merge could count the pairs that are below the last cut. The bounds use the present count, so it must stay.

## Test

None. It needs a pack to leave before the cut falls, which depended on timing here.
