# I-915. One chance checksum made a card pass for virtual

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. Beside 5,000 acknowledgements a second, 8 `ok` answers of 8 lacked merged IPv6.

## Cause

The fix of [I-36](I-36-receive-offload-merges-packets.md) believed one bare packet with the partial checksum, which one in 65,536 has.

## Fix

It takes two, with no whole checksum between.

## Test

`PipeLimitsTest.soAreThoseOverIpv6UnlessTheCardIsVirtual`.

## Cost

None.
