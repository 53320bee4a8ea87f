# K-1. Idempotency keys, refusals and answers expired early

**Open.** If a disk is too small for an hour of answers, the oldest answers and stream positions still go early once it is about to fill, and reading them gives a 410. Idempotency keys and refusals always last the hour.

## How it showed

This was found by reading. While the store took over half of the disk, answers, stream positions and the keys of cancelled queries went after as little as a minute, so a retry could make a second query. A 422 was final only for the next 10,000 refusals. The stale crash record is L-4.

## Cause

A tick carried one retention for answers and keys alike. The table of refusals made room by forgetting its oldest.

## Fix

Ticks now carry the configured retention for keys. `Outcomes` keeps refusals and other outcomes for all of it, by digests of their keys. It ages them by ticks, so that neither an outage nor a wrong clock uses up their time.
When it is full, at 10,000 keys for an owner or what a sixteenth of the heap holds in all (100,000 to 2 million), a new request gets a 429, and nothing is forgotten. Cancels, revocations and queries that fit need no room there.

The default limit on the store no longer cuts into the last hour, unless less than an eighth of the disk, or 1 GB, is free.
At that point no rule of retention can keep the promises. Every acknowledged query must get an answer for each epoch, and each answer must stay for an hour. If the disk's room is less than those answers take, one of the two must give.

The other choice, to drop nothing, was tried on a real coordinator with 30 queries, whose disk was filled from outside while its store was under the limit. Old answers stayed readable, but it published no new one and said 503 for the 90 s that it was watched.
Answers expire by entries of the log, so waiting out the hour would not free it either. That loses all traffic until an operator adds room, where dropping loses the oldest answers, so dropping stays.

Refusing queries would make the case rarer, but cannot end it. An answer may list more keys than its query reserved, each revision is another whole answer, and other programs can take the room after a query was acknowledged.
A full fix would reserve the disk in advance, and bound admission, spare keys and revisions by it. That was not built. An epoch's answers are limited to about 20 MB before compression, so an hour takes at most about 15 GB, and as much for each round of revisions.

## Test

`IdempotencyKeysTest` and `RetentionTest.theDefaultLimitLeavesTheHourWhileTheDiskHasRoom` are new. Each case fails with the fix switched off.
`RetentionTest.answersLastTheHourOnADiskThatIsTooSmallForThem` shows what remains. The early drop itself was not run on a real disk.

## Cost

Keys take about 250 bytes of memory each, by calculation, and are in each snapshot. An owner who makes over 10,000 keyed changes or refused submissions in the retention period gets a 429. The store can take seven eighths of the disk. Ticks and snapshots have new fields.
