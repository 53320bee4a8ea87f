# K-205. After a failover an early alert was resolved in mid-flood

A model that ran the promises on real processes saw it once. It was fixed, but nothing had tried the fix since.

## What was tried

In one process, with the real alerter, log and a webhook: a notice fires an alert, the reply is lost, and the leader stops. The next leader gets a notice of the next epoch as it starts. The alert keeps its id, and is resolved only after the flood. `AlertDeliveryTest.aNewLeadersNoticeNeitherFiresAnEarlyAlertAgainNorResolvesIt` is that case. It did not show, and was not tried again on real processes.
