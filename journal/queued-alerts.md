# Queued alerts

## The problem

A webhook's rule moved on only when the webhook had accepted its alerts, and the stored answers were the queue. They expire after an hour, so a longer outage lost alerts ([K-301](bugs/K-301-alerts-expire-undelivered.md)). A webhook that was merely too slow lost them in the same way. All options below were weighed by reasoning, and only the chosen one was built.

| option | why not |
| --- | --- |
| Keep answers until their alerts are delivered | One dead webhook fills every disk. |
| Keep the old path, and spill to a queue once delivery fails | It leaves two paths, of which the rare one matters most. It also misses the slow webhook, which never fails. |
| Queue in the leader's memory or on its disk | The next leader lacks it. |
| **Always queue in the replicated state** | Chosen. |

## The design

It is a transactional outbox. `WebhookDelivery` saves a rule's new alerts and its progress in one command, sends only what is saved, and saves a receipt. Firing alerts already went through the log before they were sent, so they wait for no more commits than before. Resolved ones now wait for one. The delay was not measured.

The progress counts the alerts that its rule has ever queued, and the state takes a command only if that count follows on. This makes a repeated command, or a former leader's, harmless. Positions in the stream were not enough, since an early notice raises an alert without moving one. Old logs count 0 throughout, and so keep their outcomes.

For webhooks this removed the second follower that looked ahead during an outage, the list of alerts to save before sending, and its limit. I had hoped to delete the code that adopts and resolves those saved alerts too. It stays, because backups and older logs hold them. Turning each into a queued firing and end would be wrong: the flood may go on, and its second firing would have the same id and be dropped.

## Folding

An owner may have 20,000 events waiting, and all owners 100,000. I first chose 10,000. By arithmetic, ten rules with 900 new floods an epoch and a webhook that takes 9 s back up about 13,000 while its requests grow to 4,000, and that webhook used to hear everything.

Folding drops only alerts that both fired and ended. The hard part is that a request which timed out may have arrived, and then its firing must get an end.

| which alerts may have been heard? | cost |
| --- | --- |
| A command marks them before each request | One more commit in front of every early alert. |
| The first 500 of every rule | 50,000 events that cannot be folded, for one owner with 100 rules. |
| The first 100 of every rule | A rule can raise 200 events an epoch, so one slow webhook would never catch up. |
| **The state marks them itself: 4,000 shared among an owner's rules, and from 100 to 1,000 each** | One number in each queue. |

So a folded queue has its marked alerts, about 200 for what is or was firing, and one summary. That floor comes on top of the limits.

## On disk

Those limits are now only the heap's. Beyond them a queue goes on in the state's store, as a linked list of pages (`AlertPages`), and is folded only when a million events of its owner wait there. The options were weighed by reasoning.

| option | why not |
| --- | --- |
| Compress the queue in the heap | It is still in every snapshot, and gains a factor of about ten. |
| Write to disk just what would be folded | A key's alerts would no longer arrive in order. |
| A new column family | RocksDB opens a checkpoint only if it is given all its families, so an earlier release could not load a snapshot in a rolling upgrade. |
| **Pages in the default family, which was unused** | Chosen. |

The store can only drop rows below a key. So pages are numbered by all the alerts ever written, and the limit for all owners is the distance from the oldest live page. A backup and a replaced webhook must know what may be firing there. For that a chain keeps in memory its events whose other halves are outside it, about two for each key that its rule follows.

## After a restore

A backup cannot name an alert that fired after it ([A-981](bugs/A-981-alert-after-a-backup-is-never-resolved.md)). The new event says "every alert of another cluster is over". It names the present cluster, not the former one: a backup does not know how many came between, and a repeat then ends nothing new.

My first guess was that a forced start needed only that event. But it keeps the rules' progress, so a flood outlived a gap shorter than its hold-down under its old id, which the receiver had just closed. Sending it again would be dropped as a repeat. So a webhook's alerts from before a gap are now always put in doubt, and fire anew.

The debt is noted while the new cluster is founded, with no log running, and for a restore through the API only from the eighth edition of the rules. Noting it at `Begin` would have been simpler, but replaying an old log would then have ended live alerts at the upgrade.

The commit added 1,117 lines to the product and removed 434. That includes code that only moved, and the changes to destinations and their secrets.
