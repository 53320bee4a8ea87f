# L-3706. After a suspension, coordinators acknowledged reports and dropped them

**Fixed.** Found by a model that tested the replicated log and its clocks and had not written it, on real processes.

## How it showed

The voters' machines were suspended for 70 s. Up to 7 of the 15 epochs then lacked healthy switches for good.

## Cause

On waking, the cluster's time is behind until most switches are heard, so spooled frames seemed too early. The rest is [L-3705](L-3705-slow-voters-drop-reports.md).

## Fix

That of L-3705.

## Test

`UnhealthyFleetTest.suspendedVotersLoseNoReport`.
