# U-3006. Deleting a threshold from a file changed nothing

**Fixed.** Found by a model that used Highwater as a new operator would.

## How it showed

`apply` said `keep`, and the top five stayed empty under the old 5 Gbps.

## Cause

It took whatever a file left out to have been chosen by admission.

## Fix

The API says what was `chosen`, and `apply` compares that too. Taking an edit back leaves to admission what had been left to it.

## Test

`RefusedChangesTest.aThresholdThatLeavesTheFileIsChosenUnlessItWasAlready`.

## Cost

None.
