# Y-1. A coordinator was ready before it had copied its history

**Partly fixed;** [the rest is open](../../README.md#known-issues). `/readyz` waits for the steps that another coordinator may have.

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

The cost is that a coordinator which has lost steps for good, and restarts while another is down, is not ready until that one is back or removed.

A coordinator that gave no reply is now asked last. It was asked first for every file, so a paused follower would have cost 5 s a file.

## Test

`SeriesTest.anEmptiedCoordinatorIsNotReadyUntilItHasCopiedTheSeries` fails without the fix. `SeriesIT` no longer reads the series between two emptied disks, since a read has the steps copied.
