# L-17. A passing error in reading the open segment deleted its entries

## How it showed

Two of three coordinators could not open the log's newest file for a few seconds as they started, and the third had lost its disk. All three came back ready, without writes that had been acknowledged.
No file was damaged. A lack of file descriptors, a wrong owner or an I/O error could do this.

## Cause

Ratis treats any error in reading the open segment as a torn tail, and cuts the file there or deletes it. The inspection of the disk read it the same way, and since the fix of L-6 it too deleted a log that seemed to end before its snapshot.

## Fix

A failure counts as a bad entry only if the whole file can be read, and parsing fails at the same entry again. After any other failure the disk counts as empty, with its files in place, and is read again every 10 s.
Ratis may cut the open segment only if that inspection found a bad entry. Otherwise an error stops the log, which starts again with a new inspection.

Ratis still takes a file to be empty, and deletes it, if asking for its size fails. The inspection asks first and stops at such an error, so one would have to begin between the inspection and Ratis's start.

## Test

`CombinedFaultsIT.openSegmentsThatCannotBeOpenedForAWhileAreKept` and `LogDiskTest.anOpenSegmentThatCannotBeReadForAWhileLosesNothing` failed before the fix, and pass.
`RecoveryIT.theWholeClusterStartsFromTornTails` and the tests of L-6 still pass.

## Cost

An open segment with a bad entry is read three times. A coordinator whose open segment cannot be read, while a majority is sound, now sets its log aside and copies a snapshot.
