# K-16. A switch's processor, the log's commit and first epochs can exceed their time

**Open.** A very busy switch can be late inside the envelopes if its link is nearly full and its packets get smaller, or if its records grow by more than the headroom while the queries' own traffic does not. Over a round trip of 40 ms a failed leader takes longer than the deadline allows for, and so can the first epoch after thousands of new queries.

## How it showed

With a round trip of 40 ms, a failed leader cost 970 to 1,625 ms, where `TimeBudget` allows 870 (`lab/round-trip 40 1500`). The first epoch after 2,000 submissions was read after 6.7 and 8.6 s.
In a test, switches that were admitted at 6 million records a second needed 7.8 s of processor time an epoch at 1.9 times that traffic, where 4.5 s are allowed.

## Cause

Admission reserved processor time for the present traffic, and not for the envelope. The other two causes are not known.

## Fix

Processor time is now reserved with headroom, both for reading records and for each query, up to the traffic that fills a link of 100 Gbps. Without that limit `dense` admitted no query at all, because reading twice a full link's packets takes all of the time.
Nor does an envelope limit records: one of bytes allows any number of small packets, and a filter's allows any other traffic.

## Test

`HeadroomTest.aSwitchHasTheProcessorTimeForTrafficInsideTheEnvelopes` fails without the fix and passes with it. `aFullLinkHasTheProcessorTimeForTwiceThePackets` is marked as expected to fail. The other two parts have not been reproduced since they were recorded, and have no test.

## Cost

A half-full link admits about as few queries as a full one, and a switch that could not read twice its records admits none. `wide`, `kestrel` and `dense` lose no query to this.
