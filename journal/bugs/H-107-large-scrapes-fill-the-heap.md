# H-107. Large scrapes end a coordinator

**Open.** Dozens of the largest scrapes of `/v1/answers/metrics` at once end a coordinator that has a 1 GB heap.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Sixteen viewers each asked four times at once for 50,000 keys. It ran out of memory within 30 s.

## Cause

By a reading: `AnswerMetrics.scrape` builds the whole text on each of 64 threads before any of it is counted.

## Fix

None has been tried. Proposed: claim the bytes before building.

## Test

None in the project yet.
