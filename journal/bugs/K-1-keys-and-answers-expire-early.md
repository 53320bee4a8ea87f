# K-1. Idempotency keys, refusals and answers expired early

**Fixed.** Nothing is dropped within its retention, unless the operator has set `retention_megabytes`. A full disk delays answers.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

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

Admission now refuses what the disk cannot keep. The budget `answer_keys` is at most what half of the disk holds for an hour, at 100 bytes a key, and the envelopes of an idle network shrink with it. That binds on disks of under 29 GB.

Spare keys are given only while the disk has room. Once the store is half way to its default limit, with answers of the last two hours alone, the leader's ticks say how many keys an epoch it can keep.
They also do once it is an eighth over that limit. A second reader found that with a `retention_seconds` of over two hours a flood was otherwise never limited, while a day of small epochs takes most of an hour to drop.
Merges then share out no more than that. Reservations, and the keys that are kept for envelopes, are not touched.

**A long outage has no fix,** since the contract itself asks for more than any given disk holds. All the epochs of an outage, however long, must be published when it ends, and kept for an hour from then.
Admission cannot reserve for an outage of any length.
While the disk is filling, an epoch's revisions begin at least 4.5 s apart, so it has about eight whole answers at most. At first every revision waited 4.5 s, and the epochs of a paused switch then [took over 10 s](../runs/review-of-shortages.md) where merges were slow.
The gap can still do that to a second late switch: in the simulation it took 10.8 s, and 8.7 s with room on the disk. No fix was tried. Next, shorten the gap by the time that the waiting revisions will take.
To limit the envelopes' keys then too was tried, and taken back: a query was `degraded` inside its envelope, which only trades one broken promise for another.
What is left is to reserve for eight answers that each list all of an envelope's keys. That was not built. By calculation, the 200,000 keys that are kept for envelopes would need a disk of 230 GB, and one `superspreaders` query on `wide` 23 GB.
A store that is dropping must also drop fast enough, which was [K-20](K-20-old-answers-go-too-slowly.md).

## Test

`IdempotencyKeysTest` and `RetentionTest.theDefaultLimitLeavesTheHourWhileTheDiskHasRoom` are new. Each case fails with the fix switched off.
`AdmissionPolicyTest.keysThatASmallDiskCannotKeepAreRefused` and `RetentionTest.admissionIsToldWhatHalfOfTheDiskKeepsForTheHour` cover the budget. A real coordinator on a file system of 2 GB still admitted the 500 queries of the mix on an idle network.
`RetentionTest.answersLastTheHourOnADiskThatIsTooSmallForThem` shows what remains.
`KeyFloodTest.aDiskThatIsFillingTakesAwayOnlySpareKeys` and `withNoKeyToSpareTheBoundIsStillTrue` fail without the limit on spare keys, and the first covers the sharded merge too. `RetentionTest` checks when it applies.
`UnusualOrdersTest.aDiskThatIsFillingGetsFewerRevisionsAndEachIsStillInTime` fails without the longer wait. `ShortOfProcessorsTest.soIsItWhileTheDiskIsFilling` shows the late revision, and is marked as expected to fail.
A real coordinator on a file system of 600 MB was given 200,000 keys an epoch, far beyond its envelopes, at a load of 20 to 75. At `fde09d94` the disk was full after 19 minutes.
Now the answers listed 4,368 keys an epoch from the sixth minute on. After 21 minutes 220 MB were used, and the first answer was still there.

## Cost

Keys take about 250 bytes of memory each, by calculation, and are in each snapshot. An owner who makes over 10,000 keyed changes or refused submissions in the retention period gets a 429. On a disk of under 29 GB, fewer keys are admitted. While such a disk is filling, answers that need spare keys are `degraded`, and an epoch's further revisions come up to 3.5 s later. The store can take seven eighths of the disk. Ticks and snapshots have new fields.

## Closed

The claim above that an outage has no fix overlooked that publishing can wait. See [the design](../full-disks.md). `FullDiskIT` runs it on a file system of 128 MB.
