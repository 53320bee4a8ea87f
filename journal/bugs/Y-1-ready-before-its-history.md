# Y-1. A coordinator was ready before it had copied its history

**Fixed.** `/readyz` waits for the steps that another coordinator may have.

## How it showed

A coordinator with an empty disk was ready after 7.6 s, and had 1.8 GB of series only after 52 s. An operator who emptied each disk as soon as the last was ready would so have lost the older steps for good.
The docs told them to watch two numbers in `/v1/status` instead. But a series is saved data, and `/readyz` is promised to be 200 only when a coordinator is caught up.

## Cause

Steps live outside the snapshots, and readiness asked only the log.

## Fix

After a start or a snapshot, the files that may have been missed are *owed*, and are checked first. The coordinator is not ready while it owes one. It votes and answers meanwhile, as before.

| question | choice | what lost, by reasoning |
| --- | --- | --- |
| Which files are owed? | Those that are absent, and their neighbours. | Owing all would keep every restart unready for 10 s a gigabyte. A file in the middle of a series is incomplete only by damage, which the full reading still finds. |
| When is a file that nobody gave let go? | Once every other coordinator has replied without it. | Never letting go would leave all three unready for 400 days after a true loss. Letting go at once would call a coordinator ready while the only copy is on one that is restarting. |

At first that verdict was kept only in memory. So a coordinator which had lost steps for good, and restarted while another was down, was not ready until that one was back. The author of the fix noted that.
The lost minutes are now noted beside their file, and go with each reply, so an emptied disk learns them too. They are still asked for, and the note goes if one turns up.
A step that has never been asked of the coordinator that is down is still awaited, since that one may have the only copy.

A coordinator that gave no reply is now asked last. It was asked first for every file, so a paused follower would have cost 5 s a file.

## Test

`SeriesTest.anEmptiedCoordinatorIsNotReadyUntilItHasCopiedTheSeries` fails without the fix. `SeriesIT` no longer reads the series between two emptied disks, since a read has the steps copied.
`stepsThatAreKnownToBeLostAreNotAwaitedFromACoordinatorThatIsDown` has the restart, the emptied disk and a later step of the same file.
