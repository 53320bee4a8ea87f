# A-120. A repeated cancel by name ended another owner's query

**Fixed.** Only an id changes another owner's query.

## How it showed

Found by a model that tested the clients and had not written them. An administrator ran `query cancel floods` twice.

## Cause

Once the caller's query was gone, its name meant that of the next owner.

## Fix

`QueryNames.idToChange` refuses that, for edits too. The first fix refused every caller in the command line, so that the attempt of an operator was no longer audited, which `CommandLineIT` caught. Those go to the coordinator again.

## Test

`RefusedChangesTest.onlyAnIdCancelsAnotherOwnersQuery`. The case was run again on real processes, and passed.

## Cost

An administrator's script that changes others' queries must give their ids.
