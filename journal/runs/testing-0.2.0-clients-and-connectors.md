# The clients and connectors, at `eb42b7bc`

A model that had not written them ran unchanged processes, with replayed traces and scripted webhooks. The load average was 48 to 120, so no verdict is about a deadline.

**No published answer was found wrong, and no acknowledged query or edit was lost.** It found [C-4201 to C-4210](../bugs/README.md), seven of them in the record of incidents.

## What held

Two seeded runs had 36 kills, pauses and outages of webhooks on three coordinators. Each change was sent with one key to up to three coordinators at once, and some attempts were abandoned.

- 2,756 queries in batches and 394 edits happened once each, with equal replies. Answers stated the right version.
- Every query had exactly the answers from its first epoch to its last.
- `query watch --json` and `follow.py` matched a stream of 6,327 answers that was read afterwards, in order.
- 82 alerts each had one id, and were resolved.

Both runs still failed their checker. In the first, two listed keys had no alert. They were probably from before the rule's first epoch, which was not confirmed. In the second, two keys had alerts and no incident, which is the first lead.

Not run: network cuts, TLS, sites, a real Alertmanager or Prometheus, early notices on streams, slow readers, and retention.

## Leads

Seen once:

- A flood that began at about a cancelled query's last epoch fired its alert, and got no incident.
- A label with a `"` gets 400 as a plain `key=`.

Only read:

- An abandoned `PUT /v1/overview` may undo a later `overview off`.
- `--from '2027-01-05 03:00' --to 03:20` ends at today's 03:20.
- A resumed stream forgets `from_epoch`, so `watch --from` may print revisions of earlier epochs after a failover.
- `follow.py` exits at one coordinator's 421, where the Java client tries the others.
- `history --key` on a range shows a /24 as unlisted while a host inside it is flooded.
