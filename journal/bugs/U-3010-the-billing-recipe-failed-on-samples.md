# U-3010. The billing recipe was refused on sampled routers

## How it showed

Found by a model that tried the product as an operator, at `eb42b7bc`. The docs said to keep `> 10 Mbps WITHIN 2%`. Even at 1 in 64 that was refused, and the only offer was 32 Gbps.

## Cause

The recipe asks each 5 s answer for an accuracy that only the series needs. At 1 in 1,024, 10 Mbps is about six samples an epoch, so the refusal is right. Switches already count every sample of a kept query's labels, whatever its threshold, but neither the page nor the refusal said so.

## Fix

The page has a query for sampled routers, which leaves the threshold and epsilon out, and says what it gives. The refusal of a kept query for too few samples gives the same advice.

## Test

`HistoryAdmissionTest.theDocsQueryForBillingFromSamplesIsAdmittedAndCountsEverySample` reads the query from the page, and tries it at three rates. It fails without the fix.

On real processes, with sFlow at 1 in 1,024, packets of 1,000 bytes and default settings, the old recipe got 422 and the new one 201, at 5 Gbps within 25%. Its five-minute step and the percentile gave:

| true rate, Mbps | estimate | interval |
| ---: | ---: | --- |
| 2,000 | 2,003 | 1,935 to 2,084 |
| 100 | 99.0 | 85 to 123 |
| 10 | 10.3 | 5.8 to 24 |

So the 1% that unsampled switches give a customer of 10 Mbps is beyond samples, and the page says so.

## Cost

None.
