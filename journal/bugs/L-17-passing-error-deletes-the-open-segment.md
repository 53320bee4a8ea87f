# L-17. A passing error in reading the open segment deleted its entries

**Open.** An error that begins in the moment between the last check of the log's files and Ratis's reading of them can still cost the open segment. Saved data is lost only if that happens on every disk that holds it. No test hits that moment every time, so it has no marked test.

## How it showed

Two of three coordinators could not open the log's newest file for a few seconds as they started, and the third had lost its disk. All three came back ready, without writes that had been acknowledged.
No file was damaged. A lack of file descriptors, a wrong owner or an I/O error could do this.

## Cause

Ratis treats any error in reading the open segment as a torn tail, and cuts the file there or deletes it. The inspection of the disk read it the same way, and since the fix of L-6 it too deleted a log that seemed to end before its snapshot.

## Fix

A failure counts as a bad entry only if the whole file can be read, and parsing fails at the same entry again. After any other failure the disk counts as empty, with its files in place, and is read again every 10 s.
Ratis may cut the open segment only if that inspection found a bad entry. Otherwise an error stops the log, which starts again with a new inspection.

Ratis still takes a file to be empty, and deletes it, if asking for its size fails. After a torn tail it also still cuts the file at an error in reading.
At first only the inspection looked for such errors, but a coordinator can wait for the others for any time after that. So the sizes and the newest segment are now read again just before Ratis starts.
The next step would be a Ratis that throws in both cases.

## Test

`CombinedFaultsIT.openSegmentsThatCannotBeOpenedForAWhileAreKept` and `LogDiskTest.anOpenSegmentThatCannotBeReadForAWhileLosesNothing` failed before the fix, and pass.
`RecoveryIT.theWholeClusterStartsFromTornTails` and the tests of L-6 still pass.
`soAreThoseWhoseSizeCannotBeRead` lost every acknowledged write before the second check was added, and passes.

## Cost

The newest segment is read once more at each start, and one with a bad entry twice more again. A coordinator whose open segment cannot be read, while a majority is sound, now sets its log aside and copies a snapshot.
