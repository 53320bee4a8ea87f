# K-47. Wrong clocks at most switches stop alerts

**Fixed.** While clocks disagree, alerts, incidents, expiry, tokens and changes that name no epoch go on.

## How it showed

Known from a reading of the code and the journal.

## Cause

Changes, alerts and expiry all waited until the voters' and the switches' clocks agreed, though most need only a time that has surely come.

## Fix

`Fleet.hasClusterTimePassed` says so, and ticks, alerts and incidents go by it. Alert rules, destinations, decisions on routes, tokens and enrolment are saved without a timestamp.

- An alert's lease runs from the later of the two times, since by a slow clock it would arrive expired. An answer's age is by the switches' clocks, so slow voters begin no route for a flood that has ended.
- A token works until the later time reaches its expiry, and gets 401 once the earlier does. In between it gets 503.
- When the time is set back, delivery starts again as under a new leader, or its retries and renewals would wait.

Changes that name an epoch still get 503, follow-up queries included. A `first_epoch` must start after the request and within 10 s of the reply, and no epoch does so by two clocks that are far apart.

## Test

`AlertDeliveryTest.aPublishedAnswerAlertsThoughClocksDisagree`, which was expected to fail, and `leasesAreRenewedWhenTheTimeIsSetBack`. `QueriesTest.whileClocksDisagreeOnlyWhatNamesAnEpochWaits` has changes, tokens and ticks.

## Cost

A token that is issued meanwhile lasts from the earlier time, so it may end too soon. Its reply says when.
