# K-32. `mitigate` announced an ended flood, or left a route behind

**Fixed.** Routes are asked only of a process that has just replied, and the exit watcher keeps trying.

## How it showed

It was in the record, and a model that tested the clients, and had not written them, reproduced it. After three pauses of three, `mitigate` announced an ended flood for under a second. Stopping it while `gobgpd` was paused left its route for good.

## Cause

A request that had timed out still waited in the paused process's socket. The watcher tried once.

## Fix

The coordinator sends an empty request first. That needs no agreement of clocks, which a date in the request would. A pause that begins between the two requests can still leave one, which the next corrects.

The watcher tries until the speaker has replied or ended.

## Test

`WebhookClientTest.noRouteIsLeftWithAProcessThatHasNotJustReplied` and `KilledMitigationIT.aKilledMitigationsRoutesAreWithdrawnOnceAPausedSpeakerGoesOn`. Both cases were run again on real processes, and passed.

## Cost

One more round trip for each request to `mitigate`.
