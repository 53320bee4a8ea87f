# L-109. One bad bit in the file of members keeps a node down, or takes another's vote

**Fixed.** The file is held to the seats and to the log.

## How it showed

Found on real processes by a model that tested recovery and had not written it. With a bit flipped in a voter's name, the node never started. Once the entry was purged, it believed the name, and committed it when it led.

## Cause

Ratis writes `raft-meta.conf` with no checksum, and nothing compared it with anything.

## Fix

The disk counts as damaged unless the voters are the seats, and the file agrees with its entry while the log has that. A checksum beside the file was rejected by reasoning: it costs a sync at each election, and a crash between the two writes would look like damage.

## Test

`LogDiskTest.noFlippedBitInTheFileOfMembersPassesForOtherVoters` failed without the fix. `aFileOfMembersThatDiffersFromItsEntryIsDamage` has the other case.

## Cost, and what remains

It costs nothing. Once the entry is purged, a bad bit in an address, a non-voter's name or the index is not found. The 16 MB of direct memory that a failed start of Ratis was seen to leak is not freed.
