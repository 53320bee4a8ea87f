# K-1. Idempotency keys, refusals and answers expired early

**Open.** If a disk is too small for an hour of answers, the oldest answers and stream positions still go early once it is about to fill, and reading them gives a 410. Idempotency keys and refusals always last the hour.

## How it showed

This was found by reading. While the store took over half of the disk, answers, stream positions and the keys of cancelled queries went after as little as a minute, so a retry could make a second query. A 422 was final only for the next 10,000 refusals. The stale crash record is L-4.

## Cause

A tick carried one retention for answers and keys alike. The table of refusals made room by forgetting its oldest.

## Fix

Ticks now carry the configured retention for keys. `Outcomes` keeps refusals and other outcomes for all of it, by digests of their keys. It ages them by ticks, so that neither an outage nor a wrong clock uses up their time.
When it is full, at 10,000 keys for an owner or 100,000 in all, a new request gets a 429, and nothing is forgotten. Cancels, revocations and queries that fit need no room there.

The default limit on the store no longer cuts into the last hour, unless less than an eighth of the disk, or 1 GB, is free.
At that point no rule of retention can keep the promise: either old answers go, or the disk fills and no new ones are published. The next step is to give admission a budget for the disk, so that it is never reached. That was not tried.

## Test

`IdempotencyKeysTest` and `RetentionTest.theDefaultLimitLeavesTheHourWhileTheDiskHasRoom` are new. Each case fails with the fix switched off.
`RetentionTest.answersLastTheHourOnADiskThatIsTooSmallForThem` shows what remains. No real disk was filled.

## Cost

Keys take up to about 25 MB of memory, by calculation, and are in each snapshot. An owner who makes over 10,000 keyed changes or refused submissions in the retention period gets a 429. The store can take seven eighths of the disk. Ticks and snapshots have new fields.
