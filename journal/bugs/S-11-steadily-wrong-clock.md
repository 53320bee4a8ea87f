# S-11. A live switch with a steadily wrong clock put traffic in the wrong epochs

**Open.** A live switch whose clock is 250 to 500 ms off can still contribute. If its input is stamped by that clock, up to a tenth of an epoch's traffic is in the `ok` answers of the epoch beside it.

## How it showed

A switch listened to pmacct's sFlow with its clock 3 s ahead. Two `ok` answers gave 20,352 packets for a true 31,940, and 31,888 for a true 20,000, both outside their intervals.

## Cause

sFlow's samples are stamped by the switch's clock, as a local capture's frames are, and a quiet pipe is sealed by it. Only [steps](S-1-clock-step-seals-empty-epochs.md) of that clock were noticed.

## Fix

A switch's home sends cluster time with each tuning. `ClusterClock` goes by the promptest message of the last 15 to 30 s, so that a pause or a queue does not pass for a wrong clock.
A switch on live input seals an epoch as partial, and says `epochs_by_wrong_clock`, while the two clocks are over 500 ms apart. That is the 250 ms that are allowed, and as much for the message's way. A replayed file is not affected.

## Test

`ClockStepTest.aLiveSourceContributesOnlyWhileItsClockAgreesWithTheCluster` fails without the fix. `aTraceHasItsOwnTimesAndContributesWhateverTheClock` and `oldNewsAfterAPauseIsNoWrongClock` are its controls.
In the first case the real switch is now `missing` from every epoch.
`norDoesItWithAClockThatIsOnlyALittleWorseThanAllowed` is marked as expected to fail. The next step would be to measure the message's way by a round trip.

## Cost

A live switch with such a clock is `missing` even where its input has right times of its own. `Downstream` has a new field of 8 bytes.
