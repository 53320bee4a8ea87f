# L-963. After a snapshot and a restart, receipts no longer stopped an old log

**Fixed.** A snapshot keeps the whole trail, which now has each term's last command too.

## How it showed

A model that read the fix of [L-25](L-25-removed-voters-revive-an-old-log.md) suspected it, and another reproduced it on real processes. A sole voter rebooted on a copy that lacked one epoch.
With the switches stopped, it restarted four times, saved 1,100 changes, took a snapshot and restarted. All switches then returned with their receipts. It went on, and a published `ok` revision 0 became `no_data`.

## Cause

The receipts named a command at an index where the old log now had entries of Raft's own. Only the trail's recent steps showed that, and a snapshot kept none but the last.

## Fix

A snapshot's trail has a second part, with its own checksum: the last 4,096 commands, and the last command of each of 256 terms. Earlier releases ignore it, and a trail without it loads as before.
The recent commands alone were not enough: the test still failed once the old log had grown by 10,000 entries.

If both logs began a term with the same command, a receipt still shows nothing once the old log has saved 4,096 commands beyond it. That would take a hash for every entry, and is part of L-25.

## Test and cost

`TrailTest.aReceiptForATermsLastCommandsShowsAnotherLogAfterASnapshot`, `aReceiptWhoseTermBeganAlikeShowsAnotherLogAfterASnapshot` and `LogDigestTest.aSnapshotKeepsWhatItTakesToCheckAnEarlierClaim` fail without the fix. On real processes, the coordinator now stops and says why.

A snapshot is up to 105 kB larger. `log/trail`, which is written at every command, is as small as it was.
