# X-4006. A template outlived its router's restart

**Fixed.**

## How it showed

Found by a model that tested our assumptions about other programs. A router restarted with its two addresses in the other order, and its first template was lost. Up to 11 `ok` answers listed a flood's source as its destination.

## Cause

An IPFIX restart ended only the boot time, and a NetFlow v9 restart nothing.

## Fix

A restart ends a stream's templates, rates and timeouts. It shows by numbers that fall to under half, or by numbers or an uptime that fall at all while the header's time moves on. An overtaken datagram does neither, except among a stream's first few.

## Test

`RouterSamplersTest.aTemplateEndsWithItsExportersRun`, in both formats, also with most of the new numbers lost.

## Cost

A router whose first templates are lost is `missing` until it repeats them.
