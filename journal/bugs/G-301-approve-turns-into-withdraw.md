# G-301. An open Approve dialog turned into Withdraw

**Fixed.** A dialog keeps its question, and a decision names the version of the routes that it is about.

## How it showed

Found by a model that used the console in a browser, as an operator would. With `--await-approval`, one operator opened Approve, and a colleague approved first. The open dialog became Withdraw, so the next click removed the route in mid-attack.

## Cause

One button served both actions, and was drawn anew from each reading. The API took any decision in any state.

## Fix

The dialog holds the mitigation as it was when the button was pressed. If that changes, it says what happened and cannot be confirmed. The request carries that `version`, and gets a 409 if the routes have another. [The design](../confirmed-routes.md) has the rest.

## Test

`ConsoleRoutesIT`, with a real `mitigate` and GoBGP, and `AlertDeliveryTest.ofTwoOppositeDecisionsOnOneVersionAtTwoCoordinatorsTheSecondIsRefused`.
