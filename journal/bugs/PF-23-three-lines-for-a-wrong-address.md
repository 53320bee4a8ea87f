# PF-23. A wrong `api.listen` stopped a coordinator with three lines, not one

## How it showed

Found by two independent testers of the promises ([first](../runs/promises-checked-by-a-tester.md), [second](../runs/promises-at-the-end.md)), with `lab/promises/check DIR deployment`.
If `api.listen` was an address that the machine lacked, the coordinator wrote two lines of its log before the one that said so.

## Cause

The API's port is bound after the log and the report path have started.

## Fix

The coordinator binds a free port at that address once, before it starts anything. A port that another program holds is still found only later, since a trial of the real port would take in clients and drop them.

## Test

`DeployIT.anAddressForTheApiThatTheMachineLacksGetsOneLineAndNoStart` fails without the fix.

## Cost

None.
