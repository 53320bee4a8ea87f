# O-507. Readers of histories could end a coordinator

**Fixed.** Four long replies are made at a time, on their own threads.

## How it showed

A model that tested heavy use, and had not written the code, saw 800 reads take 889 MB. In a repeat on two cores, 200 users each asked for four pages of 4 MB, and a coordinator of 1 GB ran out of memory.

## Cause

A reply counts against the API's memory once it is made. All 64 shared threads could be making one, each in several copies. [H-108](H-108-list-readers-hold-up-answers.md) had mended only lists.

## Fix

Histories, the switches, audit entries, backups and every piece of a long list wait in a queue for four threads. The lists of alert rules and tokens are now made in pieces too.

With only that, the case still ran out of memory: finished replies piled up before a busy event loop, uncounted. So a worker now waits until the loop has taken its reply. 1,600 reads then left 222 MB live, and another user waited at most 0.5 s.

## Test

`LargestRepliesTest.onlyFourHistoriesAreBuiltAtOnce`, which failed without the fix. `BusyEventLoopTest` has the second part, and fails if a worker does not wait after a reply or after a later piece.

## Cost

A short history or list can wait behind others' long ones.
