# K-56. With coarse samples, an alert and its route lasted five minutes too long

**Fixed.** Answers name the switches that were left out for want of samples, and alerts do not await them.

## How it showed

It was in the record, and a model that tested the clients, and had not written them, reproduced it. A flood ended at a healthy sFlow router that sampled 1 in 16,384.

## Cause

A router without a matching sample is left out of an answer that it would degrade. Alerts took it for lost together with the key.

## Fix

Such an answer has `left_out`. `RevisionFollower` counts those switches as having reported.

## Test

`LostAlertsTest.aSwitchThatIsLeftOutBecauseItHasNoMoreSamplesKeepsNoAlert` and `ExclusionsTest`. The case was run again on real processes, and passed.

## Cost

One more optional field in answers.
