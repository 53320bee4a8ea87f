# PF-820. An envelope missed a large record after a forecast, or among over 32

**Fixed.** The last whole epoch's large records count beside a forecast's, and one that the sample may have missed is allowed for.

## How it showed

Found by a model that checked the promises and had not written the code, on the traffic of [S-106](S-106-envelope-misses-a-large-record.md).
When small flows changed their port every 10 s, 31 of 183 envelopes were too low, down to 0.028 of the customer's traffic. With 100 customers and no change, 99 of 183 were.

## Cause

The snapshot took only the newest message's large records, and a forecast lacks those of the epoch's second half. Nothing was allowed for the records below the sample's threshold.

## Fix

`EpochSample` is taken of the last whole epoch, and again with forecasts. Its `largestUnseen` walks the sampled records from the largest down, until the ones that they stand for would match the filter with a chance of 2%. The envelope has room for a record of that size.

## Test

In `UnevenTrafficTest`, `aForecastLacksATunnelOfTheEpochsSecondHalf` and `thereAreMoreTunnelsThanTheSampleHolds` fail without the fix.

## Cost

Wider envelopes where a switch has many very large records. `wide`, `kestrel` and `dense` admit as many queries as before.
