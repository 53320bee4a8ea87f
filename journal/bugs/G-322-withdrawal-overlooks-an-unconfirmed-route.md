# G-322. `mitigate withdraw` succeeded while another alert's unconfirmed lease kept the route

**Fixed.** An unconfirmed route counts as kept.

## How it showed

Found by a model that had not written the code, by reading each use of the state `announced`, and shown against a scripted coordinator.

## Cause

The command warns if another alert keeps the same route, and looked only for the state `announced`. The new state `unconfirmed` also holds a lease: its route may still stand, and otherwise returns at the next renewal.

## Fix

The command treats both states alike.

## Test

`RouteCommandsTest.aWithdrawalFailsIfAnotherKeysUnconfirmedRouteMayStillStand`.
