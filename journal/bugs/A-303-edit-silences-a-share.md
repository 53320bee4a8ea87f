# A-303. After a switch had died, editing a share's filter silenced its rules

**Fixed.** A flood fires with its first answer.

## How it showed

Found by a model that tested the first fixes for alerts and had not written them. A flood with 93% of the traffic was in 16 answers, and raised nothing.

## Cause

The fix of A-102 compared no totals across an edit of the filter, though a share of all traffic does not depend on it.

## Fix

Only a share `OF matched` does, and the switch's statistics then bound what it can match.

## Test

`WholeNetworkTest.anEditOfTheFilterAfterASmallSwitchHasDiedSilencesNothing`. The case was run again on real processes, and passed.

## Cost

None.
