# I-8. A router's slow clock hid the start of an attack

## How it showed

Found by an independent review of pipes and routers' exports, at `71beb445`.

A router's clock was 8 s behind, as every header showed. A long flow's first epoch was `ok` with 500 of 5,000,500 packets. A step of the switch's own clock put 8 s of sFlow samples into one complete epoch.

## Cause

Nothing compared a header's time with its arrival, and the listener did not notice its own clock's steps.

## Fix

A header that is over a second after its datagram's arrival, or over 2.25 s before it beyond the rounding to seconds, spoils the open epochs as `exporter_clock_wrong`. A smaller lag delays the epoch by as much. Where records are stamped by arrival, a change of the lag spoils them.
The listener compares the wall clock with the monotonic one, and a step of over 250 ms spoils every epoch that it touches.

## Test

`ExportGapsTest.aClockThatEveryHeaderShowsToBeBehindDoesNotHideALongFlow`, `aWrongClockIsNamedAndCostsNothingOnceItIsSet` and `aStepOfTheSwitchsClockDoesNotPutEightSecondsOfSamplesInOneEpoch` failed before the fix.
At first only a second was allowed either way, which kept out a sound router whose datagrams took 2 s to arrive (`datagramsThatTakeTwoSecondsToArriveAreInEveryEpoch`).
Allowing more brought the bug back under `trust_silence`, where no epoch waits for the headers: with a clock 3 s behind, a complete epoch had 500 of 800,500 bytes. A stricter limit there still let a clock that was 1.9 s behind pass.
On real processes the switch was `missing`, and counted `exporter_clock_wrong`.
Now every epoch waits for the headers, with that setting too ([I-3](I-3-stalled-writer-read-as-idle.md)). `aSlowClockDoesNotHideALongFlowWhereSilenceIsTrusted` and `aSlightlySlowClockSpoilsNoCompleteEpochWhereSilenceIsTrusted` cover the two cases, and the second failed until then.

## Cost

A router whose clock is ahead by one or two seconds, or behind by about three, is `missing` until the clock is set, or `stamp_by_arrival` is.
