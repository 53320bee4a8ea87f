# Y-8. An upload's preview accepted a list for which there was no room

**Fixed.** The preview is refused as the upload would be.

## How it showed

Beside a list of 100,000 prefixes, the console called a second one "A new list", and saving it got a 422. `apply --dry-run` asks the same endpoint.

## Cause

Only the log checked the limits on all lists together, and an owner's quota of lists.

## Fix

The preview runs the same checks.

## Test

`ListUploadsTest.anExplanationKnowsThatThereIsNoRoomForAnotherList`.
