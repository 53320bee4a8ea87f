# A-1102. After any switch died, a share of a filter needed twice the traffic

**Fixed.**

## How it showed

A busy switch that carried nothing of a filter's traffic died. A key with a third of that traffic, against `30% OF matched`, was in every `ok` answer and raised no alert for five minutes.

## Cause

The roster knows only a switch's whole traffic. The part that a filter matches was bounded by the total of the last answer that had the switch, as if the other switches had carried none of it.

## Fix

The bound leaves out what the others still carry. Only unlisted traffic counts as that, so a flood that begins as the switch dies cannot hide the fall. It is the lesser of the first answer that has the others without the switch and the present one, so neither can a burst or later growth.
If a switch has joined since, the old bound is used.

The first version took the very next answer. On real processes, after an upgrade, that one had no contributors, so a key with 36% still did not fire. `aShareOfANarrowFilterFiresThoughASwitchStaysAwayAfterAnOutage` has that history.

## Test

`WholeNetworkTest.aShareOfANarrowFilterIsHeldToWhatWentWithADeadSwitch` fails without it, and has its controls. `otherMatchingTrafficDoesNotHideWhatWentWithADeadSwitch` is another control.

## Cost

If the others gain unlisted traffic in the epoch in which the switch dies, and keep it, that much of the dead switch's traffic is not counted. That is right when its traffic has been rerouted to them.
Steady listed keys are still charged to the dead switch, which errs towards silence.
