# Q-17. A coordinator that was out of touch admits on its old picture of the traffic

**Fixed.** If a storm began while a coordinator was paused or cut off, a query that it admitted before the next close could get an envelope from before the storm. No answer was wrong.

## How it showed

Found by an independent tester of the promises ([record](../runs/promises-on-new-seeds.md)).

One or two coordinators were paused from 1 s into a storm's first epoch until 0.5 s after its close. In 4 of 6 such storms, 8 of 30 first envelopes in all were too low, by up to 8.5 times. Without that pause none of 25 was.
Clients' retries gather in that second, so one outage can use up the 2% that the promise allows.

One run of `lab chaos` with 1,000 switches (seed 63501) had 15 of 593 first envelopes too low, all in a storm's second epoch and before any fault. That was not repeated.

## Cause

`Admission` trusts its snapshot for 15 s, and `StatsCoverage` takes statistics for fresh for four epochs. Only a switch's forecast shows a storm's first epoch, and a paused coordinator has not read it.
In the run without a fault, by reading, a refresh began when only some forecasts had come, and `RefreshSchedule` then rested for three times its length.

## Fix

A gap of over 2 s between the ticks of a thread that does no long work is a pause (`SnapshotTrust`). A request checks for that gap itself, so it cannot slip in before the poll has woken, and a slow refresh is not taken for one.
After a pause or a cut, requests wait until nine tenths of the switches have told of the last closed epoch, and the snapshot is then refreshed at once. That wait ends after 1.5 s.

Statistics that were lost in a cut come with the next close. So connected switches are now waited for until then, for at most 6.5 s, and only the others are given up after 1.5 s. Asking peers for the lost ones would shorten that wait.
The case without a fault was not looked into, though a steady fleet's refresh now takes a quarter of the time.

## Test

`SnapshotTrustTest` and `StatsCoverageTest.aPictureFromBeforeAPauseIsNotWholeJustAfterIt` pass. The tester's run on real processes was not repeated. `aPictureFromBeforeACutIsNotUsedIfNoNewerOneComes` and the two cases after it pass too.

## Cost

A request just after a pause or a cut can wait for the next close, and one refresh.
