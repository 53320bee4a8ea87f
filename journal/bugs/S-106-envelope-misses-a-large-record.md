# S-106. An envelope misses a large flow record, and does not grow

**Open.** A filter's envelope can miss one very large flow record, and then stays below the steady traffic.

## How it showed

Found by a model that tested the switch and had not written it. Each of 20 customers had 500 small flows and a tunnel of 1 Gbps, which is one record an epoch. All 20 envelopes were too low, and 19 still were after 40 s.

## Cause

`RecordSample` is uniform over records. `EnvelopeGrowth` allows only twice that estimate, so that one switch cannot claim any traffic.

## Fix

None has been tried. A second sample, in proportion to bytes, would also end [W-208](W-208-window-memory-underpriced.md).

## Test

`InsideEnvelopeTest.aCustomersEnvelopeCoversItsTunnel` is marked as expected to fail.
