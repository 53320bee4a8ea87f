# I-304. Replies that equalled their requests were left out

**Fixed.**

## How it showed

Found by a model that tested the clients and connectors and had not written them. A ping flood was answered in full, and 8 answers of 8 lacked the replies.

## Cause

Equal counts were taken, record by record, for what a router forwarded.

## Fix

A template with elements 23 and 24 shows the risk, so their counts are always in the bound. The switch and `source check` print `out_counts_are_forwarded: true`, which leaves them out.
No router forwards more than came in, so one such record voids that line for its stream ([I-601](I-601-amplified-replies.md)).

## Test

`MiscountingExportersTest.repliesThatAllEqualTheirRequestsAreInTheBound`, and two tests of the line in `MisleadingRecordsTest`. On real processes the case is degraded and right, and a router with the line is `ok`.

## Cost

A router that fills in those elements degrades answers until it has the line, or is `missing` if it samples. With it, forwarded bytes that differ by a label no longer do.
