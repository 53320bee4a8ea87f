# A-816. The console's live view went back in time

**Fixed.** The coordinator says which answer is current.

## How it showed

Found by a model that tested the clients and had not written them. One switch was dead, and another was paused for 30 s. When it resumed, the page stepped back five epochs, and listed no key during a flood.

## Cause

The console had its own copy of the rule for the current answer. A-106 and A-107 replaced only the coordinator's.

## Fix

The copy is deleted. The status, which the console reads every 2 s, names the current answer of each query that has late switches or waits for them. Every other query shows its newest answer as soon as the stream brings it.

Asking `answers/latest` would have taken a request for each row of the list.

## Test

`ConsoleRevisionsIT.aPauseBesideADeadSwitchDoesNotSetTheLiveViewBack` in a browser, and `CurrentAnswersTest`.

## Cost

With flow exports, the status grows by about 8 bytes a query, and a live view is up to 3 s behind `answers/latest`.
