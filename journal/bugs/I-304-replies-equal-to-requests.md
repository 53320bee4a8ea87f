# I-304. Replies that equalled their requests were left out

**Fixed.** Once a stream has shown that elements 23 and 24 are replies, all are in the bound.

## How it showed

Found by a model that tested the clients and connectors and had not written them. A ping flood was answered in full, and 8 answers of 8 lacked the replies.

## Cause

Equal counts were taken, record by record, for what a router forwarded.

## Fix

No router forwards more packets than came in, so one such record settles it for the stream.

## Test

`MisleadingRecordsTest.repliesThatEqualTheirRequestsAreInTheBoundOnceOthersHaveShownWhatTheyAre`. The first case passes on real processes.

## Cost

A probe whose replies have never outnumbered their requests still looks like a router, which the limits state.
