# A-982. While a router was overdue, scrapes and the status took many seconds

**Fixed.** The current answer is chosen from memory, and compares no keys.

## How it showed

Suspected from a reading of the code, and reproduced on real processes by the model that then worked on it. With 500 queries of 300 keys, a router died amid a flood. Scrapes then took up to 31 s, and one request for the status got no reply in 60 s. Reading a single query or answer took at most 0.24 s. That was on three shared cores, at a load of 92, with only the first compiler.

## Cause

Since [A-811](A-811-scrapes-pass-over-a-flood.md), each such request parsed two answers for every overdue epoch of every query, under one lock.

## Fix

`KeyRises` remembers each comparison, so only new answers and revisions are parsed. In one more run, at a load of 54, scrapes took up to 4.6 s and the status up to 15 s. The loads differ, so the two runs do not measure the gain.

By a reading, the result is still kept only for the second in which its work began, so once that work takes longer, each waiting request repeats it. Letting them share one result is untried.

## Test

`KeyRisesTest`, which failed without the fix. What is left has no test, since it shows only when processor time is short.

## Cost

Up to five minutes of results are kept for each query. A coordinator that is first asked late in such a wait still parses each overdue answer once.

## Closed

`KeyRises` is deleted with the choice that it served, and requests that wait for one result now share it. In the same case the status took at most 0.3 s, against 13.7 s before: see [Live views](../live-views.md).
