# C-4208: Setting a destination to another kind loses alerts

**Fixed.**

**Found by** a model that tested the clients and connectors and had not written them.

**How it showed.** A webhook that was down was replaced by an Alertmanager, and the two events that waited for it were deleted. An Alertmanager was replaced by a webhook in mid-flood, and the webhook never heard of the flood.

**Cause.** `AlertState.put` clears the queues, since leases say only what holds now. And nothing queues the firing alerts when a destination becomes a webhook.

**Fix.** At a change between events and leases, each rule goes on from its saved progress. A new webhook's queue gets what is firing by then, and the later answers are read again. The change also raises the count by which the state takes a rule's news, so a late save that was worked out for the former kind passes over nothing.
The alerts that ended unheard stay queued, and an Alertmanager is sent them as resolved, unless the same key is firing again. `mitigate` would tell nobody of them, so it cannot take the name while any wait. Commands of earlier releases, and those before an upgrade is finalized, keep their old outcome.

**Test.** `AlertDeliveryTest.aWebhookThatReplacesAnAlertmanagerInAFloodHearsOfItAndOfItsEnd` and `anAlertmanagerThatReplacesADeadWebhookHearsOfWhatWaited`, and four in `QueuedAlertsTest`. The test that asserted the loss now asserts it only of an earlier release's command. The tester's script and its control pass on real processes.

**Cost.** None while kinds stay as they are. Alertmanager pages nobody for an alert that reaches it as resolved, as after an outage of its own.
