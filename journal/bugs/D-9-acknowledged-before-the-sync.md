# D-9. After a truncation, a follower acknowledges what it has not synced

**Fixed.**

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither. It has been seen only where it was staged. A loss would also take a power cut at the follower, and the leader's disk.

## Cause

Ratis's writer keeps its highest synced index across a truncation, and reports every entry below that as written at once.

## Fix

`RaftRequestDispatcher` acknowledges only what the flushed index covers, and only in the term of the request.

## Test

`RatisDefectsTest.entriesThatReplaceATailAreAcknowledgedOnlyOnceSynced`.

## Cost

After a truncation, an acknowledgement can take 5 ms longer.
