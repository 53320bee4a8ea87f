# L-602. Tokens with an expiry did nothing while the time was unproven

**Fixed.** A token that has not expired by the voters' clocks works while the switches are awaited.

## How it showed

Found on real processes by a model that tested the fixes of L-25 and K-23, and had not written them. After a power cut, one switch of two stayed away. An administrator's token could neither read an answer nor retire that switch.

## Cause

Checking an expiry needed a proven time.

## Fix

The proof guards against fast clocks, and a token that is valid by a fast clock is valid. One that seems to have expired gets a 503.

## Test and cost

`QueriesTest.aTokenThatHasNotExpiredWorksWhileTheVotersMayBeFast`. It costs nothing.
