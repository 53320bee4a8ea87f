# I-304. Replies that equalled their requests were left out

**Open.** Replies in elements 23 and 24 that equal their requests are left out, until some record of that exporter has had more replies than requests.

## How it showed

Found by a model that tested the clients and connectors and had not written them. A ping flood was answered in full, and 8 answers of 8 lacked the replies.

## Cause

Equal counts were taken, record by record, for what a router forwarded.

## Fix

No router forwards more packets than came in, so one such record settles it for the stream.

## Test

`MisleadingRecordsTest.repliesThatEqualTheirRequestsAreInTheBoundOnceOthersHaveShownWhatTheyAre`. The first case passes on real processes.

## Cost

None. Bounding equal counts from the start would put all of a router's traffic in the bound. `MiscountingExportersTest.repliesThatAllEqualTheirRequestsAreInTheBound` is marked.
