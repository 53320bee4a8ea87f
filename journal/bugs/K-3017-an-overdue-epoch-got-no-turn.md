# K-3017. An epoch whose merge failed had no answer for as long as processors were short

Found by a model that read the project's record and had not written the code, in [a storm on starved cores](R-10-cold-switches-starve-coordinators.md#with-the-standing-merge-and-one-change-for-a-pause).
It showed again in the simulation, with merges of 6.5 s and two of five coordinators killed 500 ms after the next close. That epoch was answered after 62 s, when the shortage ended.

## Causes

1. An older epoch was merged only in a quiet moment with no other large merge. While each merge lasts until the next close, there is none.
2. A merge that begins over 5 s after its close ranked behind all other work, and was given up after 20 s, each time with all that it had done.

We fixed the first, and expected that to be all. The epoch was then merged three times in vain, and answered after 61.5 s.

## Fix

While the last closed epoch is itself past its deadline, there is no deadline left to protect, so the oldest unanswered epoch gets a merge beside it. A merge that repeats a failed one of that epoch ranks with the last closed epoch's.
That is at most one merge. An outage's backlog has had no merge yet, so it stays behind the present as before.

## Test

`LargeEpochsTest.anEpochWhoseMergeFailedIsAnsweredThoughEachLaterMergeLastsUntilTheNextClose`. The answer now comes after 13.4 s. The simulated workers do not compete for cores, so this shows the turn and the rank, and not what they cost the present. It was not repeated on real starved cores.

## Cost

A request has a new field, which 0.2.0 ignores. In such a shortage the newest epoch shares the processors with one older one.
