# C-5004: A webhook was told that a flood which went on was resolved

**Fixed.**

**Found by** a model that tested the fixes and had not written them, on real processes.

**How it showed.** A webhook with 1,260 events waiting was set to `alertmanager` and back. It got `resolved` for a flood that went on, and then the first `firing` again, which it drops by its id.

**Cause.** The fix of [C-4208](C-4208-a-destination-of-another-kind-loses-alerts.md) queues the firing alerts behind the backlog. `AlertState.unresolvedOf` rightly leaves out those that the present webhook cannot have been sent. `FormerWebhookQueue` took whatever was not in there to have ended.

**Fix.** A former webhook hears no end while the rule's progress has the alert as firing.

**Test.** `AlertDeliveryTest.aWebhookThatReturnsBehindABacklogIsNotToldThatAFloodWhichGoesOnIsOver`.

**Cost.** One more pass over a rule's firing alerts, while it has a former webhook.
