# O-203. `query apply` that added a window withdrew a steady flood's route

**Fixed.** The old query stays until the new window is full.

## How it showed

Found by a model that tested the operator's tools and had not written them. With 13 Gbps against 10, adding `OVER 5m` withdrew the route within 7 s.

## Cause

Both queries stood only for the `--for`, while the new window had to fill towards its threshold.

## Fix

While an old rule has an alert firing, the command waits for the window too. A new share may also wait 100 s for a switch that does not contribute, so the command waits as long unless the new rule has as many alerts. An interrupted run leaves both standing.

## Test

`RefusedChangesTest.aFiringRuleStaysUntilItsSuccessorsWindowIsFull`. The case was written anew from its description, and passed at a real `gobgpd`.

## Cost

In mid-flood, the command can take up to seven minutes longer.
