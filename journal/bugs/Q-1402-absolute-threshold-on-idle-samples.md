# Q-1402. On idle sampled input, admission chose an absolute threshold

## How it showed

A reading of the code against the promise that admission chooses a share when there is no traffic.

## Cause

Every share was refused there, since a share of nothing has no samples. So the choice fell back on the lowest absolute threshold that samples support.

## Fix

Samples resolve any share of enough traffic, and an idle network refuses a query only for what it would cost at any traffic. So a share is now admitted while its switches are idle, with half of its epsilon left to the routers' sampling, and a share is what admission chooses.
Its answers are `degraded` until there are samples enough, as they are [after a fall](Q-9-fallen-traffic-is-degraded.md).

## Test

`QueryChoiceTest.onIdleSampledInputAShareIsChosen`. It replaces the idle case of the test that wants an absolute threshold on samples.
