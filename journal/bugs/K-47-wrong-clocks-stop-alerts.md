# K-47. Wrong clocks at most switches stop alerts

**Open.** While most switches' clocks are wrong, changes, alerts and expiry stop.

## How it showed

Known from a reading of the code and the journal. This entry rests on that reading alone.

## Cause

By a reading: all three wait until the voters' and the switches' clocks agree.

## Fix

None has been tried. Proposed: let alerts and expiry go by the earlier of the two.

## Test

None in the project yet.
