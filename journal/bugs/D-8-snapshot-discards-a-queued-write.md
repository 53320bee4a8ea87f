# D-8. A follower never acknowledges again after a snapshot

**Open.** A follower whose disk stalled until it needed a snapshot may stay behind until it is restarted; the fix has no test yet.

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither, and then shown in one run of two.

## Cause

Installing a snapshot drops Ratis's queued writes without completing them, and each acknowledgement waits for those before it.

## Fix

A follower refuses a snapshot while writes are queued. It also acknowledges only what the flushed index covers, which is the fix for D-9.

## Test

No test stages either.

## Cost

A copy waits for the follower's disk. After a truncation, an acknowledgement can take 5 ms longer.
