# I-118. Epochs that were sealed together overflowed the send buffer

**Fixed.** Late epochs wait in the listener's buffer until the uplink has room.

## How it showed

Found by a model that tested the input and had not written it, at `0f1b7579`.

With no fault, a listener released many busy epochs at once, and its switch was missing from the oldest for good.

## Cause

Measuring an epoch is far quicker than sending its reports, and nothing made the one wait for the other.

## Fix

A switch opens an epoch that is past its deadline only when the send buffer has room for a whole one, unless the listener's buffer is seven eighths full. Its backlog keeps those epochs [unfinished](../finished-epochs.md).

## Test

`LateExportsTest.aBusyOneLosesNoneOfAMinutesEpochsThatAreReleasedTogether`.

## Cost

Records stay longer in the listener's buffer, and later epochs wait behind them.
