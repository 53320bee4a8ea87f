# K-16. A switch's processor, the log's commit and first epochs can exceed their time

**Open.** Traffic inside the envelopes can make a very busy switch late. Over a round trip of 40 ms a failed leader takes longer than the deadline allows for, and so can the first epoch after thousands of new queries.

## How it showed

With a round trip of 40 ms, a failed leader cost 970 to 1,625 ms, where `TimeBudget` allows 870 (`lab/round-trip 40 1500`). The first epoch after 2,000 submissions was read after 6.7 and 8.6 s.
In a test, switches that were admitted at 6 million records a second needed 7.8 s of processor time an epoch at 1.9 times that traffic, where 4.5 s are allowed.

## Cause

Admission reserves processor time for the present traffic, and not for the envelope. The other two causes are not known.

## Fix

None has been tried yet. Reserve processor time at the envelope, and measure what that costs in queries on a full link.

## Test

`HeadroomTest.aSwitchHasTheProcessorTimeForTrafficInsideTheEnvelopes` is marked as expected to fail. The other two parts have not been reproduced since they were recorded, and have no test.

## Cost

None, since nothing has been changed.
