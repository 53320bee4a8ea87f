# A-1204. A request that was too large blocked a webhook for good

## How it showed

A webhook that replied 413 to more than 30 alerts got none of 100. After an outage a request has 500 alerts, so the same befalls one with a modest limit on its body, or one that needs over 20 ms for each alert.

## Cause

Every failure led to the same request again, and later alerts queue behind it.

## Fix

A 413 or a timeout halves the request, down to one alert. A full request that is accepted doubles it, as before. Other failures leave it at up to 500, so that a webhook which was merely down catches up at once.

## Test

`AlertDeliveryTest.aWebhookThatRefusesLargeRequestsGetsEveryAlertInSmallerOnes`.
