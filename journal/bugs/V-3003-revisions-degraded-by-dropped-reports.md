# V-3003. Coordinators drop reports that a revision needs, so `ok` answers are replaced by `degraded` ones

**Open, and mostly fixed.** Found by a model that ran 4,000 real switches through faults and had not written the code.

## How it showed

9,318 `ok` answers were replaced by `degraded` extensions in one run, and 3,242 in another that had no fault ([the runs](../runs/real-fleet-of-0.2.0.md)).

## Cause

An evicted epoch's contributors were never asked for their reports again, so a late switch could only extend the published bounds.

## Fix

[They are asked again](../owed-reports.md), and an extension that has no deadline waits for them. [At full size](../runs/an-unhealthy-kestrel.md) every last revision was then `ok`.

[With real switches](../runs/real-fleet-traced.md#a-sites-cut), a site's cut still degraded six epochs: the crowded pools had made no copies, and the extension did not wait for the contributors that were cut off. [Open epochs now wait on the disk](../open-epochs-on-disk.md), which leaves room for their copies, and an extension without a deadline waits for a silent contributor for as long as its claim lasts, up to two minutes.

An extension is still made if a report is on no disk within reach, and either the late report came within 30 s, or the contributor takes over two minutes to bring its own. That takes disks that are too slow or too small, or a holder that fails before its copies are made.
[In the next real run](../runs/real-fleet-on-one-schedule.md#reports-and-revisions), on small disks, seven of 56,706 answers went from `ok` to `degraded`.

## Test

`UnhealthyFleetTest.lastRevisionsAreNotDegraded` and `lastRevisionsAreNotDegradedByASitesCutBesideALaggingSwitch` show the part that is fixed. The second has ten degraded revisions without the wait for silent contributors. `LostReportsTest.revisionsStayOkThoughNoDiskHasRoomForReports` is marked for the rest. The files may now take [two and a half times the room](../pace-of-a-backlog.md#what-changed) that they had in that run.
