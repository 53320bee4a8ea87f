# O-205. A carpet's peak was stated as 15.4 to 16.5 Gbps, and was 116

**Fixed.** A peak that counts only keys inside its target says "at least".

## How it showed

Found by a model that tested the operator's tools and had not written them. A rule on hosts listed 8 of a /24, and 200 more were under its threshold.

## Cause

The listed keys' upper bounds were summed, and given for the prefix that covers them.

## Fix

Such an amount is marked, and has a null `upper`. So is an earlier peak once the target widens. Raising it from the follow-ups was not built, since they do not run in every epoch.

## Test

`IncidentTrackerTest.aPeakOfKeysInsideTheTargetClaimsNoUpperBound` and `aPeakLosesItsUpperBoundWhenTheTargetWidens`. The first case was not kept, and was not run again.

## Cost

None. The first fix also left the bound out where the listed keys fill the target, which `IncidentsIT` caught.
