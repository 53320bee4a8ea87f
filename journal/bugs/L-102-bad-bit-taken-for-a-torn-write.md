# L-102. One bad bit in the open log file deletes acknowledged queries

**Fixed.** Only what a crash can explain is cut off the log.

## How it showed

Found on real processes by a model that tested recovery and had not written it. One bit was flipped and the machines rebooted. The cluster came up under the same id without the later queries, and a published answer changed.

## Cause

Any bad entry in the open segment was taken for a torn write, and cut off with all that followed. The trail, which showed that more had been applied, was then deleted. Ratis also ignores, without an error, an entry whose length passes the end of the file.

## Fix

`SegmentTail` calls a tail torn only if it is an unfinished entry followed by zeros, to the end of a sector or of the file. Otherwise the disk counts as lost, and its files are left as they are. The trail is kept, so a roll call waits for what it names. A forced start goes on from the entries before the damage.

The simpler rule, that it is damage if a sound entry follows, was rejected by reasoning. It misses a bad last entry, and it would stop a sole voter after a power cut in which later sectors reached the disk first.

## Test

`LogDiskTest.noFlippedBitInTheOpenSegmentPassesForATornWrite` flips every bit, and failed without the fix. Two tests beside it end a write at every byte, and leave a sector out. They replace `aBadEntryInTheOpenSegmentOnlyMakesTheDiskOld`, which required the faulty behaviour.

## Cost, and what remains

A sole voter with such damage waits for an operator. Damage that zeroes a whole sector still looks torn. So may a bad bit in a last entry whose checksum ends in a zero byte, or in an entry that holds a sector of zeros. The mark, the trail, another disk or the switches' receipts show those, and nothing is then cut off: `RecoveryIT.aZeroedSectorAmidSavedEntriesIsNotCutOff` has a sole voter after a power cut.
