# PF-1901. A switch ignored a change in the measured round trip

**Fixed.** It was in no release.

## How it showed

Found by reading `39ee967a`, by a model that had not written it. A switch that was told of a round trip of 300 ms still left a silent home after 750 ms, where it should wait 930. Its cutoff was wrong too.

## Cause

A coordinator sends the round trip when it changes, and the list of coordinators when that changes. The switch read the first only together with the second.
So it kept the figure from before the measurement. A later change of members brought the list without a round trip, and set the switch's to 0.

## Fix

The switch takes a round trip from any message that has one.

## Test

`UplinkTest.theWaitForASilentHomeFollowsARoundTripThatIsToldByItself`. Its case of 300 ms fails without the fix, and that of 40 ms is the control.

## Cost

None.
