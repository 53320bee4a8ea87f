# S-11. A live switch with a steadily wrong clock put traffic in the wrong epochs

**Fixed.**

## How it showed

Found by a second reader of earlier fixes ([record](../runs/review-of-pipes.md)).

A switch listened to pmacct's sFlow with its clock 3 s ahead. Two `ok` answers gave 20,352 packets for a true 31,940, and 31,888 for a true 20,000, both outside their intervals.

## Cause

sFlow's samples are stamped by the switch's clock, as a local capture's frames are, and a quiet pipe is sealed by it. Only [steps](S-1-clock-step-seals-empty-epochs.md) of that clock were noticed.

## Fix

A switch's home sends cluster time with each tuning, and says when the switch's own last status arrived. `ClusterClock` takes the middle between the promptest of each in the last 15 to 30 s, as NTP does, so that a pause or a queue does not pass for a wrong clock.
A switch on live input seals an epoch as partial, and says `epochs_by_wrong_clock`, while the two clocks are over 255 ms apart. That is the 250 ms that are allowed, and 5 ms for the readings. A replayed file is not affected.
The first fix measured one way only, allowed 250 ms for it, and so let a clock that was 500 ms off pass.

No fix exists for uneven ways. A clock that is 280 ms ahead, with 60 ms up and none down, gives every message the same times as one that is 250 ms ahead with 30 ms each way, whose switch is healthy and must contribute.
On a local network the difference is about a millisecond.

## Test

`ClockStepTest.aLiveSourceContributesOnlyWhileItsClockAgreesWithTheCluster` fails without the fix. `aTraceHasItsOwnTimesAndContributesWhateverTheClock` and `oldNewsAfterAPauseIsNoWrongClock` are its controls.
In the first case the real switch is now `missing` from every epoch.
`norDoesItWithAClockThatIsOnlyALittleWorseThanAllowed` failed until the round trip was measured, and the first test now also has clocks that are 260 ms off. `SwitchClockTest` covers the home's part.
Real switches whose clocks were 290 ms ahead or behind were `missing` from every epoch, and those at 220 ms were in every first answer. `norWithOneThatUnevenWaysHide` is marked as expected to fail.

## Cost

A live switch with such a clock is `missing` even where its input has right times of its own. So is one whose clock is just within 250 ms, if its two ways differ by over twice its margin for 30 s. `Downstream` has two new fields, and a live switch's status has one, of about 8 bytes each.

## Uneven ways

Testing both ends of the interval gave no wrong answer, but kept out a healthy clock within one round trip of the limit.
Now a switch is `missing` only if the whole interval is too far off. If one end is over the limit by x ms, `ClockDoubts` leaves the records within x ms of each close unmeasured, and puts them in the bounds of both epochs.

In `ClockStepTest`, `overTheLongestRoundTripAnyClockWithinTheLimitContributes` has the healthy clocks. `unevenWaysHideNoWrongClock` has their wrong twins, whose misplaced packet must be in both bounds.
It costs such a switch up to 120 ms of traffic at each close in its bound, and the epoch or two in which its doubt begins or grows by over 5 ms.
