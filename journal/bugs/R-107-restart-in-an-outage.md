# R-107. A switch that restarted in an outage measured nothing until it ended

**Fixed.** A coordinator that only stores now gives such a switch its plan.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

Two coordinators of three were down for 90 s, and a switch restarted after 3 s. It was `missing` for good from all but the last 40 s, which it read again from its trace. A model that checked the promises found the same (PF-102).

## Cause

Only a serving home sent a whole plan.

## Fix

Any home that has a plan sends it to a switch that has none. What it has applied is committed, and the seal names the version, so a stale plan costs only the queries that it lacks. It replaces no other plan, since it may have missed a restore.
The plan binds the switch to that cluster. If another then serves it, the switch starts over, as at any change of cluster.

**What remains.** If every coordinator that the switch reaches has restarted too, none knows who is revoked, so none hands out the plan with its secrets. A switch keeps no plan on its disk.

## Test

`OutagesTest.aSwitchThatRestartsInAnOutageMeasuresTheRestOfIt` fails without the fix, for each of three switches.

## Cost

A coordinator that is cut off from a revocation can give the revoked switch the plan from before it, which that switch was allowed to know.
