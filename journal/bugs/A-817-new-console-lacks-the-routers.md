# A-817. With 500 queries, a newly opened console lacked the routers that export flows

**Fixed.** Its stream begins no later than any current answer.

## How it showed

Found by a model that tested the clients and had not written them. For up to 66 s the page said "No key is listed", while `answers/latest` listed a flood of 40 Gbps.

## Cause

The stream went back only three epochs, and carries no revisions of earlier ones.

## Fix

The status names the current answers ([A-816](A-816-console-goes-back-in-time.md)). The stream begins with the oldest, and is opened again if an older one is named. A query's page reads its answer without waiting for the stream.

## Test

The last part of `ConsoleRevisionsIT.liveViewsShowTheNewestAnswerThatHasTheDelayedSwitch`, in a browser.

## Cost

With flow exports, opening the console reads up to two minutes of answers, each cut to one key.
