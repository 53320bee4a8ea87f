# G-102. A long retention took the memory of windows

With a week of retention on a disk of 270 GB, `window_memory` was 383 MB. With an hour it was 2,048 MB.

## Cause

The limit was derived from the keys that the disk can keep for the whole retention, by a constant that assumed an hour. Panes are kept for minutes, whatever the retention.

## Fix

`DiskBudget` states the room for panes by itself: a quarter of the disk. While the store is filling the disk, windows get what they reserved and no spare memory, as answers get no spare keys.

## Test

`RetentionTest.windowsGetAQuarterOfTheDiskWhateverTheRetention`.
