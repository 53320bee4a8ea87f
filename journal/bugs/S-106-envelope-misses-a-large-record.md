# S-106. An envelope misses a large flow record, and does not grow

**Fixed.**

## How it showed

Found by a model that tested the switch and had not written it. Each of 20 customers had 500 small flows and a tunnel of 1 Gbps, which is one record an epoch. All 20 envelopes were too low, and 19 still were after 40 s.

## Cause

`RecordSample` is uniform over records. `EnvelopeGrowth` allows only twice that estimate, so that one switch cannot claim any traffic.

## Fix

Each switch also sends a priority sample, by bytes, of up to 32 records of 64 kB or more (`LargeRecordSample`). An envelope is at least the headroom times the matching ones.
A record is certain to be in it only above the sample's threshold, which is at most about a 32nd of those records' bytes. In a fleet of 4,000, a light switch sends two.

## Test

`InsideEnvelopeTest.aCustomersEnvelopeCoversItsTunnel`. On real processes, none of the 20 envelopes was too low.

## Cost

Up to 99 counters and 3.4 kB of statistics an epoch, and a pass over each record's bytes, except on fast links. `lab study capacity --workload wide,seed=1` admitted 496 queries before and after.
