# H-104. Batches occupy every planning thread

**Open.** While many batches are being submitted, another user's cancel or submission can wait half a minute.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. With 24 batches of 2,000 queries, a cancel waited 30 s. With the peer ports cut, three batches got their 503 after 7.6, 15.1 and 22.6 s (K-41).

## Cause

By a reading: `Batch.submit` keeps one of eight planning threads while it waits for the drafting lock, and keeps that lock while it waits for statistics.

## Fix

None has been tried. Proposed: queue batches without a thread, wait for statistics before taking the lock, and run cancels on the general workers.

## Test

None in the project yet.
