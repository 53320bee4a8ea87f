# I-109. Flows that are stamped by arrival can be in a later epoch

**Fixed.** `stamp_by_arrival` is removed.

## How it showed

Found by a model that tested the inputs and had not written them. One lost datagram moved a flood by 15 s. In a survey of random routers, all wrong epochs had this setting.

## Cause

The promptest record sets the uptime against the clock. Each gap forgot it, and the first one was believed however long it had been idle.

## Fix

It is kept unless the uptime goes back. `RecordAges` also knows how late the promptest record can have been, and the switch is `missing` while that is over 250 ms. With no stated timeout it stays so, and asks for `active_timeout_ms`.

- No flow had outlasted its timeout at the scan before the one that exported it. The first form took the export itself for that moment, and so overlooked the wait for a scan. A burst after a silence or out of sequence gives no scan's time.
- Flows wait until the clock is placed (`WaitingRecords`). Before, each prompter one cost all open epochs.
- Within that limit, flows that seem to come before their timeout correct the clock.
- A wrong clock with absolute times had the same error within its header's second, and gets the same rule.

600 random routers with only uptimes were played in virtual time, for 14 epochs each. Half had a fault.

| | epochs contributed | over 3% off |
| --- | --- | --- |
| before | 4,270 | 79 |
| with the scan before, and waiting | 6,764 | 102 |
| with the correction | 6,822 | 18 |
| with delayed bursts left out | 6,821 | 7 |

Only the unsampled two thirds were judged. The last 7 were not traced: the 250 ms that clocks are allowed move 5% of an epoch. Waiting 75 s for a still prompter flow gained 3 epochs and lost 89, and was dropped.

## Why no more is possible

If every export is 900 ms late, a router that booted 900 ms later and is prompt sends the same bytes at the same times. That is the contract's "delayed by a constant that nothing shows".
`stamp_by_arrival` says that the router's clock is unusable, and nothing about a delay, so no setting shows this risk either.

## Test

In `MiscountingExportersTest`, `flowsThatWaitForScansAreHeldUntilAPromptOnePlacesThem`, `idleFlowsThatAreStampedByArrivalAreNotCountedLate` and `uptimesAreBelievedOnceAFlowHasLastedForTheActiveTimeout`. `soAreFlowsThatAreAllDelayedAlike` is marked.
The first case is `MisleadingRecordsTest.aLostDatagramDoesNotMoveFlowsThatAreStampedByArrival`.

## Cost

Such a router is `missing` if no long flow comes promptly within 89 s, and for good if `active_timeout_ms` overstates its timeout. Up to 12 MB of its flows wait meanwhile.

## How it ended

Each fix to placing flows by their arrival moved the error elsewhere, so the setting and its code went, with the tests named above. Flows count by their own times, and a router without usable times is `missing`. `MiscountingExportersTest.cardsWhoseUptimesCannotBeTheHeadersKeepTheSwitchMissing` and `uptimesOfZeroFiveMinutesAfterABootKeepTheSwitchMissing` hold that. See [Stated facts about flows](../stated-facts-about-flows.md).
