# A-982. While a router was overdue, scrapes and the status took many seconds

**Fixed.** Two answers' keys are compared once.

## How it showed

Suspected from a reading of the code, and reproduced on real processes by the model that then worked on it. With 500 queries of 300 keys, a router died amid a flood. Scrapes then took up to 31 s, and one request for the status got no reply in 60 s. Reading a single query or answer took at most 0.24 s. That was on three shared cores, at a load of 92, with only the first compiler.

## Cause

Since [A-811](A-811-scrapes-pass-over-a-flood.md), each such request parsed two answers for every overdue epoch of every query, under one lock.

## Fix

`KeyRises` remembers each comparison, so only new answers and revisions are parsed.

## Test

`KeyRisesTest`, which failed without the fix.

## Cost

Up to five minutes of results are kept for each query. A coordinator that is first asked late in such a wait still parses each overdue answer once.
