# L-601. Switches that booted after a roll call did not stop an old log

**Fixed.** Coordinators stop serving when most switches bring receipts beyond their log.

## How it showed

Found on real processes by a model that tested the fixes of L-25 and K-23, and had not written them. Three old disks passed their roll call, and the switches booted 10 s later. An id was given out again, and an answer changed.

## Cause

Only the roll call read the receipts, though after a power cut the cluster waits for the switches anyway, to prove the time.

## Fix

Until the time is proven, a switch whose receipt is beyond the log is refused, so it proves nothing and keeps its receipt. Once most are, the coordinator serves nothing more, and says why. It goes on refusing them: when it did not, they stayed, and the third voter never heard them.
A roll call also compares indexes, since such a log has meanwhile reached a later term.

## Test and cost

`HistoriesIT.switchesThatBootAfterTheRollCallKeepOldDisksFromGoingOn`. It costs nothing once the time is proven.
