# K-47. Wrong clocks at most switches stop alerts

**Open.** While most switches' clocks are wrong, changes, alerts and expiry stop.

## How it showed

Known from a reading of the code and the journal.

## Cause

By a reading: all three wait until the voters' and the switches' clocks agree.

## Fix

None has been tried. Proposed: let alerts and expiry go by the earlier of the two. That alone is not enough for Alertmanager: an alert's lease ends five minutes after the cluster's time, so by a clock that is slower than that it would arrive expired.

## Test

`AlertDeliveryTest.aPublishedAnswerAlertsThoughClocksDisagree` is marked as expected to fail: an answer lists a victim while the clocks disagree, and no alert is sent. It does not cover changes or expiry.
