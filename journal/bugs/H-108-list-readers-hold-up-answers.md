# H-108. Readers of a large list hold up reads of answers

**Fixed.** Readers of lists wait only for each other.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. 200 viewers read a list of 100,000 prefixes. Another viewer's latest answer took 24 and 15 s.

## Cause

`PrefixLists.withEntries` renders the list for each reader, inside a monitor on which all workers then wait.

## Fix

The monitor is replaced by a queue with one thread, as in [H-104](H-104-batches-take-every-thread.md). Keeping each version's text was rejected: 24 lists could take 32 MB for good.

## Test

`LargestRepliesTest.readersOfALargeListWaitOnlyForEachOther`.

## Cost

None. The last of 200 readers waits as long as before.
