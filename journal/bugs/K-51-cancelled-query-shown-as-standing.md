# K-51. The console showed a cancelled query as standing

**Fixed.** The console reads a query back after saving it.

## How it showed

Known from a reading of the code. A submission's reply is lost, a colleague cancels the query, and the same text is submitted again.

## Cause

A repeated request gets the first one's reply, which the page took for the query's present state.

## Fix

The page shows what a read then gives. Any query that a page notes also makes the list due again, which mends the same race for follow-ups.

## Test

`ConsoleColleaguesIT.aRepeatedSubmissionShowsThatItsQueryWasCancelled`.

## Cost

One more read for each submission.
