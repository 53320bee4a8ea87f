# Q-1701. An offered threshold was refused a moment later

**Fixed.**

## How it showed

`SitesIT.everyPromiseHoldsThroughALostSite` failed in a run with a third of its cores' time taken away. A refusal offered a threshold of 4,000,000,000 distinct pairs. In the same epoch, the offer needed 28 million counters.

## Cause

An envelope is raised to an absolute threshold, unless the busiest switch's link could not carry its part of that. A query that is too dear at any threshold within reach was thus offered the first one beyond it.
But the reach follows the traffic's shape. With a slightly more even sample, the offer was within reach again, and dear.

## Fix

Such an offer is now beyond all of the links together, which no shape changes (`CounterOffers`).

## Test

`ThresholdEnvelopeTest.anOfferBeyondTheLinksStillFitsWhenTheTrafficEvensOut` fails without the fix.

## Cost

Those offers are higher. No traffic of today's shape could reach them before either.
