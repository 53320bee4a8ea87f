# T-703. An expired token worked again beside slow voters

**Fixed.** A token that the log knows to have expired stays refused while the switches are awaited.

## How it showed

Found on real processes by a model that tested the fix of L-602 and had not written it. The voters returned slow from a power cut, before any switch.

## Cause

The unproven time was taken to be right or fast, but it may be slow.

## Fix

The expiry is also compared with the log's last time.

## Test and cost

`QueriesTest.aTokenThatHasNotExpiredWorksWhileTheVotersMayBeFast`. Slow voters still accept a token that expired during the stop itself, until the switches return.
