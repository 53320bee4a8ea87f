# C-4208: Setting a destination to another kind loses alerts

**Open.**

**Found by** a model that tested the clients and connectors and had not written them.

**How it showed.** A webhook that was down was replaced by an Alertmanager, and the two events that waited for it were deleted. An Alertmanager was replaced by a webhook in mid-flood, and the webhook never heard of the flood.

**Cause.** `AlertState.put` clears the queues, since leases say only what holds now. And nothing queues the firing alerts when a destination becomes a webhook.

**Fix.** None was built; this is only reasoned. Refusing the change while events wait would keep an operator from replacing a dead webhook, so the ended incidents should be sent to the Alertmanager. Queueing the saved firing tracks is not enough for the other direction: progress under leases is saved only once an epoch, and a late save can land after the change. Meanwhile, add a destination under another name, with its own rules.

**Test.** `QueuedAlertsTest.anAlertmanagerThatBecomesAWebhookIsToldWhatIsFiring` is marked as expected to fail. `aWebhookThatBecomesAnAlertmanagerLeavesNoQueueBehind` beside it asserts the other loss, and must change with the fix.
