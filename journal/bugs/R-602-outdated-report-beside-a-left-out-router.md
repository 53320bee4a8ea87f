# R-602. Beside a left-out router, an outdated report never reached a revision

**Fixed.** It is now revised whether or not a sampled switch is left out.

## How it showed

Found by a model that tested the fix of [PF-18](PF-18-cut-off-switch-loses-the-secret.md) and had not written it. An sFlow router had no matching sample, and another switch was cut off while a list changed. Three epochs stayed without that switch, and lacked 200 keys.

## Cause

Outdated reports wait while the others can improve the answer. The router always seemed to, and was then left out again, so nothing was ever proposed.

## Fix

`Assembler.takesOutdated` goes by the contributors that remain after such switches are left out.

## Test

`OutdatedReportsTest.aSampledSwitchThatIsLeftOutHoldsUpNoOutdatedReport`.

## Cost

One more bound is computed for each such answer.
