# PF-816. A local probe on `any` counted forwarded packets twice

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. With a real softflowd or pmacct, 6 `ok` answers of 6 had 10,000 packets for 5,000.

## Cause

The switch watched all cards for such a probe, and so took it for sound.

## Fix

The switch is `missing`, and says to name a card. Its records do not show which packets were seen twice.

## Test

`ProbeTest.oneOnAllCardsMayCountAPacketTwice`.

## Cost

A probe on `any` must name its card even on a host that has only one.
