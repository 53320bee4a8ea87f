# I-8. A router's slow clock hid the start of an attack

**Open.** With `trust_silence`, a router's clock that is under 2 s behind can go unnoticed, and shortens the wait for long flows by as much. An `ok` answer can then lack the start of such a flow.

## How it showed

A router's clock was 8 s behind, as every header showed. A long flow's first epoch was `ok` with 500 of 5,000,500 packets. A step of the switch's own clock put 8 s of sFlow samples into one complete epoch.

## Cause

Nothing compared a header's time with its arrival, and the listener did not notice its own clock's steps.

## Fix

A header that is over a second after its datagram's arrival, or over 2.25 s before it beyond the rounding to seconds, spoils the open epochs as `exporter_clock_wrong`. A smaller lag delays the epoch by as much. Where records are stamped by arrival, a change of the lag spoils them.
The listener compares the wall clock with the monotonic one, and a step of over 250 ms spoils every epoch that it touches.

## Test

`ExportGapsTest.aClockThatEveryHeaderShowsToBeBehindDoesNotHideALongFlow`, `aWrongClockIsNamedAndCostsNothingOnceItIsSet` and `aStepOfTheSwitchsClockDoesNotPutEightSecondsOfSamplesInOneEpoch` failed before the fix.
At first only a second was allowed either way, which kept out a sound router whose datagrams took 2 s to arrive (`datagramsThatTakeTwoSecondsToArriveAreInEveryEpoch`).
Allowing more brought the bug back under `trust_silence`, where no epoch waits for the headers: with a clock 3 s behind, a complete epoch had 500 of 800,500 bytes. So there the first limit still holds (`aSlowClockDoesNotHideALongFlowWhereSilenceIsTrusted`).
On real processes the switch was `missing`, and counted `exporter_clock_wrong`.
`norDoesAClockThatIsOnlyALittleSlow` has 500 of 800,500 bytes in a complete epoch, with a clock 1.9 s behind and a record that waits a second for a scan. It is marked as expected to fail. The next step would be to wait longer by the lag that headers may have.

## Cost

A router whose clock is ahead by one or two seconds, or behind by about three, is `missing` until the clock is set, or `stamp_by_arrival` is. With `trust_silence`, so is one whose clock or datagrams are behind by over a second.
