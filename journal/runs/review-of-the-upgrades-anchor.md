# A review of the anchor at an upgrade

A second reader attacked the last fix of [L-2](../bugs/L-2-revoked-coordinator-takes-over.md) with honest nodes only, since a false mismatch would keep a sound voter out for good. It held.
The runs had four cores, at a load of 12 to 45. No forged log was tried beyond those of the existing tests.

## On real processes

Nine runs used three of the log's test processes, with a revocation before the upgrade. The voters had different snapshots.

| how it began | data of |
| --- | --- |
| one voter had only the first snapshot, and had missed the revocation | `71beb445`, `fde09d94`, and a new cluster |
| one disk was emptied | `71beb445`, `f3a83809` |
| a forced start on the old data, which the others then joined | `71beb445`, `fde09d94` |
| one disk had a first barrier that a later term replaced, staged by copying disks | `f3a83809`, `fde09d94` |

Each went on through a disk from before the upgrade, an emptied disk, a leader's torn log, a voter removed and added again, a new revocation that one voter missed, and a kill of all.
Then came a forced start or a restore, and another revocation and emptied disk. After every step all three served every acknowledged entry, and had the same anchor, or none in a history that had not yet revoked anything.
No node stayed apart or refused a snapshot.

The whole product was upgraded once from `71beb445`, with the revocation in two voters' snapshots and the third far behind. All three had the same anchor then, and after an old disk, an emptied disk and a kill of all.
The unit tests of `consensus` and both classes named `HistoriesIT` pass.

## By reading

Honest nodes could differ only in the barrier's place, or in whether anything is revoked there. No earlier release can write that barrier, so the first one that is saved is the same for all.
The same commands revoke in all releases, and neither `tls.revoked` nor what a node has only heard counts.
Running an earlier release on this one's data, and upgrading again, was not tried. It could mix snapshots with and without a digest in one history, which the plain comparison no longer forgives.

`LogDigestTest` only passes the barrier's new arguments. Its assertions and seeds are unchanged, and it is as strict.

## Five voters that wait for an operator

`HonestVotersTest` with 3,000 seeds fails on seeds 883 and 2407 with five voters, with or without this fix. In both, an entry reaches two voters and is never saved. Both disks are then emptied or rolled back,
and a survivor holds a crash record that names the entry. All five wait for "a disk with entry N". Nothing saved is lost.

That breaks no promise, and has no id. The contract promises that saved queries survive, and that epochs are published while a majority is caught up.
[Recovery](../../docs/recovery.md) said at `71beb445`, as it does now, that some log present must reach every mark, and that otherwise the node waits and names the missing entry. The code did so too, and the runbook has that message and its remedy.

Nor can the wait be dropped safely. Let a third voter also take the entry before it dies, so that the entry is saved and acknowledged, and let its disk be rolled back by that one entry.
In both seeds no survivor has a record of that voter, so every disk, status and record is then the same as in the seed. Going on would silently lose a saved entry that a survivor saw, which the docs promise to notice.
Only assuming that no more than a minority of disks is ever harmed tells the two apart, and the design does not assume that.
So the test asks for more than is promised when it expects every seed to go on. It was left as it is, and a long run should expect these two.
