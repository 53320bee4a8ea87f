# PF-812. A watched pmacct skipped IPv6 behind a long header

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. TCP behind four SRv6 segments was absent from 6 `ok` answers of 6.

## Cause

pmacct captures 128 bytes. The filter at its card passed any single extension header.

## Fix

It now bounds an extension header of over 40 bytes, and any chain of them. It also bounds the two other kinds that the tester saw skipped: IP in LLC/SNAP, and a null MPLS label over the other family.

## Test

`MiscountedFramesIT`.

## Cost

Three SRv6 segments, which pmacct reads without a tag, are in the bound too.
