# H-107. Large scrapes end a coordinator

**Fixed.** Two scrapes are built at a time.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Sixteen viewers each asked four times at once for 50,000 keys. It ran out of memory within 30 s.

## Cause

`AnswerMetrics.scrape` builds the whole text on each of 64 threads before any of it is counted.

## Fix

Scrapes have a queue of their own, as in [H-104](H-104-batches-take-every-thread.md), on which tokens take turns. A finished one counts as held, as before.

## Test

`LargestRepliesTest.onlyTwoScrapesAreBuiltAtOnce`.

## Cost

A scrape can wait for one of each other token.
