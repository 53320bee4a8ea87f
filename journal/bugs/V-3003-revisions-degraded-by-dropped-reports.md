# V-3003. Coordinators drop reports that a revision needs, so `ok` answers are replaced by `degraded` ones

**Open, and mostly fixed.** Found by a model that ran 4,000 real switches through faults and had not written the code.

## How it showed

9,318 `ok` answers were replaced by `degraded` extensions in one run, and 3,242 in another that had no fault ([the runs](../runs/real-fleet-of-0.2.0.md)).

## Cause

An evicted epoch's contributors were never asked for their reports again, so a late switch could only extend the published bounds.

## Fix

[They are asked again](../owed-reports.md), and an extension that has no deadline waits for them. [At full size](../runs/an-unhealthy-kestrel.md) every last revision was then `ok`.

An extension is still made if a contributor whose report was dropped is silent, if it takes over two minutes to send it again, or if the late report came within 30 s and the others are not back in 5 s. Seeds 3 and 5 of `lab sim --scenario UNHEALTHY_FLEET` show degraded extensions, in repeated cuts of a site.

## Test

`UnhealthyFleetTest.lastRevisionsAreNotDegraded` shows the part that is fixed. The rest has no marked test.
