# D-5. Stopping Ratis can hang for good

**Open.** When a coordinator's log restarts itself it can, rarely, hang until the process is restarted.

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither. It has not been seen.

## Cause

Ratis joins its eviction thread under the lock that this thread needs. It also waits without limit for its applying thread.

## Fix

The eviction thread is now stopped first. The close still has no deadline: ending the process would be wrong while the store only waits for room.

## Test

Neither race has been staged.

## Cost

None.
