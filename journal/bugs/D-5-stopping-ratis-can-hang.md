# D-5. Stopping Ratis can hang for good

**Fixed.**

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither. It has been seen only where it was staged.

## Cause

Ratis joins its eviction thread under the lock that this thread needs. It also waits until its applying thread has applied every commit, which is never if an entry cannot be read.

## Fix

The applying thread is told to end after its present entry. The eviction thread is stopped before the log closes, also when Ratis closes itself.
A deadline that ends the process was considered and dropped: a close rightly waits for as long as the store waits for room, and the process holds reports meanwhile.

## Test

The two tests of closing in `RatisDefectsTest`.

## Cost

None.
