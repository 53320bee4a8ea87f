# O-108. A resize undoes --no-aggregator

**Fixed.**

## How it showed

Found by a model that tested the operator's tools, and had not written them. It showed twice in two runs, and not with a plain restart.

## Cause

A resize took the file's default over the saved role.

## Fix

The saved role stays, unless the file states one or no aggregator would be left.

## Test

`CoordinatorConfigTest.aDrainedMemberStaysSoUnlessTheFileSaysOtherwiseOrItIsNeeded`.

## Cost

None.
