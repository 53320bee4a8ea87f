# L-103. One bad bit in a store spreads to every coordinator, and stops the cluster

**Fixed.** A snapshot lists only files that pass RocksDB's own checksums.

## How it showed

Found on real processes by a model that tested recovery and had not written it. A bit was flipped in a new table file of the leader, and the other two machines were replaced. Then none could read the audit log, and later none could publish.

## Cause

A file's checksum was computed from the disk at its first snapshot, so it vouched for earlier damage.

## Fix

After computing a checksum, `Snapshots` has the state verify that file: when a snapshot is taken, when one is received, and at each start. `CheckpointFiles` checks table files and the manifest. A node that finds damage as it takes a snapshot builds its store again from the last snapshot and the log.

The first attempt trusted `RocksDB.listColumnFamilies` to throw for a bad manifest. It returns an empty list.

## Test

`DamagedStoreTest` and `RecoveryIT.aSoleVoterBuildsADamagedStateAgainFromItsLog`. They use the new check, so they were not run without it. The original case failed before the fix and passed after it.

## Cost, and what remains

Each new table file is read once more, and the manifest is opened at each snapshot. That was not measured. If an earlier release has already copied damage to every disk, none of them starts: save a backup with that release, and restore it. A read that meets later damage fails, but does not by itself make the node give up its disk.
