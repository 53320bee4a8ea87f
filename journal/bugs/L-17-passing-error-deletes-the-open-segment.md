# L-17. A passing error in reading the open segment deleted its entries

## How it showed

Found by a second reader of earlier fixes ([record](../runs/review-of-recovery.md)).

Two of three coordinators could not open the log's newest file for a few seconds as they started, and the third had lost its disk. All three came back ready, without writes that had been acknowledged.
No file was damaged. A lack of file descriptors, a wrong owner or an I/O error could do this.

## Cause

Ratis treats any error in reading the open segment as a torn tail, and cuts the file there or deletes it. The inspection of the disk read it the same way, and since the fix of L-6 it too deleted a log that seemed to end before its snapshot.

## Fix

A failure counts as a bad entry only if the whole file can be read, and parsing fails at the same entry again. After any other failure the disk counts as empty, with its files in place, and is read again every 10 s.

Checking the files again just before Ratis started left a moment in which an error could still begin. So nothing now rests on a check that comes first.

- Ratis never takes an error for a torn tail. `Segments.keep` cuts a bad entry off itself, and only one that the inspection found too.
- Ratis still deletes a file whose size it cannot read. So every segment gets a second name, in `kept/`, before Ratis opens the log. Those names go only when Ratis is seen to hold each segment's last entry, and before it can write.
  Otherwise the start fails, and the next inspection puts the files back, after a crash too.
- A directory that cannot be listed no longer counts as one with no files.

## Test

`CombinedFaultsIT.openSegmentsThatCannotBeOpenedForAWhileAreKept` and `LogDiskTest.anOpenSegmentThatCannotBeReadForAWhileLosesNothing` failed before the fix, and pass.
`RecoveryIT.theWholeClusterStartsFromTornTails` and the tests of L-6 still pass.
`openSegmentsWhoseSizeCannotBeReadForAWhileAreKept` lost every acknowledged write before the second check was added, and passes.
`anOpenSegmentWhoseErrorBeginsJustAsRatisReadsItIsKept` and `anOpenSegmentWithATornTailIsKeptThoughAnErrorBeginsAsRatisReadsIt` hold Ratis up as it takes its lock, and begin the error then, so they hit the moment every time. Both lost acknowledged writes before the second names were added, and pass.
A second reader found that a coordinator could then never start again on a file system without hard links. `aFileSystemWithoutHardLinksStartsAgain` failed until copies took their place there.

## Cost

A start takes three more syncs. Where there are no hard links it copies the segments, and needs room for that. The log is opened through two of Ratis's private fields. The newest segment is read once more at each start, and one with a bad entry twice more again. A coordinator whose open segment cannot be read, while a majority is sound, now sets its log aside and copies a snapshot.
