# K-67. Several kinds of fault are unchecked

**Open.** Not every answer at full size is counted exactly, and the build neither loses unsynced writes nor reads real captures, so bugs there may be unknown.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

| unchecked | what there is |
| --- | --- |
| edits in the simulation and `lab chaos` | `EditIT` edits through a leader's death and a restart of all, and `lab/promises/promise_recorder.py --all-queries` under its faults |
| [the loss of unsynced writes](../runs/trying-to-lose-data.md) on real processes | the simulation's report disk loses them (`OutagesTest`) |
| [hashed placement under a change of members](../roles.md) on real processes | a test with six switches |
| exact counts of every answer at full size | the benchmarks count some answers |
| one [flagged answer](../recorded-loads.md) | it was never recounted |
| `RealCapturesIT` in the build | it is skipped without captures that are not ours to ship |

## Cause

The checks were never written, or need files or cores that the build lacks.

## Fix

`lab chaos --kinds power-cut` takes the unsynced writes from every coordinator's ext4 volume, and found [L-801](L-801-copied-files-are-never-synced.md). It needs loop devices, so `lab/campaign` runs it and the build does not.
`RolesIT.switchesThatArePlacedByHashMoveAtNoCost` has 24 switches with hashed homes. Every `lab chaos` run now [edits a query](../one-checker.md), as the simulation's `CHANGES` does. The other rows stand.

## Test

**There is no marked test.** No failure is known here, and a test that failed only because another is absent would say nothing about the product.
