# R-101. Two processes of one switch gave `ok` answers without its traffic

**Fixed.** Such a switch is now `missing`, and its `problem` says why.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

A switch's old process ran on, idle, beside its successor. About half of the answers were `ok` and listed the switch, with a `total` 17% too low and heavy keys absent.

## Cause

Each new connection displaced the other process's, so the two took turns and both delivered. The store took whichever run was whole first.

## Fix

`Incarnations` remembers when each of a switch's last four runs was heard. If another run was alive during an epoch, the home turns the arriving seal into a partial one. Spare copies, files and merges already leave such a report out, and do not wait for it.
A run counts as alive only if its words both arrived in the epoch and are dated in it. So neither a dead process's delayed messages nor a clock that was set back costs a restarted switch an epoch. A run that has twice taken its connection back is alive whatever its clock says. Runs of a revoked certificate are forgotten.

These were weighed, and not built:

- Preferring the newer process, or the busier. The traffic may be at the older, or split between them.
- Having the switch refuse to start twice. The other process may be on another machine.
- Calling it a duplicate as soon as a displaced run connects again. One delayed connection of a dead process looks the same.

**What remains.** No coordinator can know of a process that it has not heard. Coordinators now [tell each other](PF-501-duplicate-at-two-homes.md) of the runs that they hear.

Two gaps in this fix were found later: [PF-301](PF-301-duplicate-after-a-restart.md) and [PF-305](PF-305-duplicate-that-pauses.md).

## Test

`DuplicateSwitchTest`: two cases fail without the fix, and three healthy ones pass either way. The marked test of [K-7](K-7-stolen-switch-key.md) began to pass, since its thief ran beside the real switch. Its thief is now the only process, and it fails as before.

## Cost

Two processes that both see all the traffic are `missing` too. Starting a successor before stopping the old process loses the epochs in which they overlap. No format or message changes.
