# F-3501. Resent epochs filled the pool, and current answers lacked healthy switches

**Open again on busy cores.** Found by a model that tested the limits of memory and backlog and had not written it, on real processes.

## How it showed

All coordinators were down for 235 s, and one of 121 switches was dead. For over a minute after the restart, 12 of 14 first answers lacked up to 98 healthy switches, and 74,516 frames were sent again. At full size, current answers lacked 3,317 of 4,000 switches (V-3002).

## Cause

A switch sent again every open epoch that the view did not hold, needed or not. Each such frame reopened an evicted epoch. Eviction took one epoch a tick, the oldest, which was one of those empty ones. The frames that found no room had the switch start over.

## Fix

A late frame is sent only if its home asks for it, and opens no epoch otherwise. Eviction goes by bytes, and the present may take the whole pool ([the design](../owed-reports.md)).

## Test

`ReportStoreTest.aFrameOfAPastEpochThatNobodyAskedForDoesNotOpenIt`, `itEvictsAllThatThePresentIsShortOfAtOnceButAPulledEpochOnlyForTheLastEighth`, and `SendBufferTest.aLateReportWaitsUntilItIsAskedForAndIsOwedMeanwhile`. The simulation did not show the collapse, even before the fix; the tester's case on real processes did. After the fix it passed twice, and failed once on a machine whose cores were all busy (load 98), without the pool filling.

At `e9e32387` it failed again, on four cores that other cases shared and that were 99% busy. From 35 s after the restart, four of eight first answers lacked 105 to 120 healthy switches. Only 2,454 frames were sent again, but one coordinator found no room 3,300 times and abandoned 11 merges. The cause is not traced, and it has no marked test.
It then passed three times of three on cores of its own, twice on four and once on eight.

One way to that is now closed, by reading. Late frames may not take the last eighth of the pool, but their rows could take all of it, and they are several times as large. Up to six merges decoded at once, and rows are freed only when a merge's last task has ended, which on starved cores takes long. In a run on busy cores that passed, one pool held 143 of its 168 MB.
Beyond half of the pool, only the oldest merge of the past is now decoded. `DecoderTest.beyondHalfOfThePoolOnlyThePresentAndTheOldestMergeGetRows` fails without that. It slows a backlog only while the pool is that full.

With that change the tester's case ran twice, without its control. It passed on cores that a build kept 99% busy, and no pool held over 124 MB. It **failed** beside three runs of the simulation on the same four cores: five of eight first answers lacked switches. The coordinators then took over 30 s to start, so those were their first answers, and no pool was full. The bug stays open for that, with no marked test.
