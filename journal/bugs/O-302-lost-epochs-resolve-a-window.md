# O-302. After a forced start, a windowed query resolved a steady flood's alert

**Fixed.** A window that lacks whole epochs counts as still filling.

## How it showed

Found by a model that tested the operator's tools and had not written them. Six epochs were lost, with a hold-down of eight. The alert was resolved, and then fired again with 728 kbps for a steady 960.

## Cause

The rule had never seen those epochs' answers, so it suspected no switch, and took the window for whole.

## Fix

`Answer.coveredEpochs` leaves out epochs in which no switch counts. That holds back the end of an alert, and corrects the rates.

## Test

`WholeNetworkTest.epochsThatAForcedStartTookOutOfAWindowDoNotResolveAFlood`. The case was run again on real processes, and passed.

## Cost

An alert can last longer by up to the window.
