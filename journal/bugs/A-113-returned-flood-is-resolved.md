# A-113. A flood that had returned was resolved

**Fixed.** No key is resolved while a newer answer lists it.

## How it showed

Found by a model that tested the clients and had not written them. With flow exports, a flood paused for 70 s, and its route went for about 2 s after it was back.

## Cause

The hold-down ran out in an old epoch that had just become final, and open epochs were not looked at.

## Fix

`AlertTracker.absent` asks whether an open epoch lists the key.

## Test

`WholeNetworkTest.aFloodThatIsBackInAnOpenEpochIsNotResolved`. The case was run again on real processes, and passed.

## Cost

None.
