# S-104. Admission did not see a port scan

**Fixed.** Flows are sampled by the whole flow.

## How it showed

Found by a model that tested the switch and had not written it. One source scanned all 65,535 ports of one host. 14 of 18 envelopes for a count of ports were too low, and a few were twenty times too high.

## Cause

`FlowSample` thinned flows by their address pair, so all flows of a pair were left out together, or counted 32 times.

## Fix

A row is kept for the pairs by its pair's hash, and for the flows by a hash that has its header too.

## Test

`InsideEnvelopeTest.anEnvelopeCoversAPortScan`.

## Cost

One more hash for each record, and one record in 16 is looked at where one in 32 was. This was not timed by itself.
