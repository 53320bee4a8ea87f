# H-104. Batches occupy every planning thread

**Fixed.** A batch that waits for its turn holds no thread.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. With 24 batches of 2,000 queries, a cancel waited 30 s. With the peer ports cut, three batches got their 503 after 7.6, 15.1 and 22.6 s (K-41).

## Cause

`Batch.submit` keeps one of eight planning threads while it waits for the drafting lock, and keeps that lock while it waits for statistics.

## Fix

The lock is gone. Each kind of `Work` has its own threads and queue, and a request moves between them by returning `Continued`. Drafts have one thread, on which tokens take turns. A batch waits for statistics before it queues, so those waits overlap.

Cancels stay on the planning threads, which batches no longer use: on the general ones, a rush of cancels could delay answers.

## Test

`BatchesTest.batchesThatWaitForTheirTurnDelayNoCancelOrSubmission`.

## Cost

Two more changes of thread for each second of drafting.
