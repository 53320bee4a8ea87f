# PF-105. A revision that completed a rule's duration did not fire it

**Fixed.** It fires with that revision.

## How it showed

Found by a model that checked the promises and had not written the code. A revision listed a flood's first epoch after the later ones had been published, and another switch had just died. The alert came 29 to 38 s late.

## Cause

`AlertTracker.preview` extended a run only backwards.

## Fix

It extends it forwards too.

## Test

`WholeNetworkTest.aRevisionThatCompletesARunAtItsStartFiresIt`. The case was run again on real processes, and passed.

## Cost

None.
