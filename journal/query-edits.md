# Editing a standing query

**Outcome.** Each version of a query is an entry of the plan. An edit is pending until the switches have it, and one command of the log then ends the old entry and starts the new one.
A `PATCH` takes about 70 ms on a busy machine, beside 1 standing query or 500.

## The problem

To change a threshold meant to add a query and cancel the old one. A trial as an operator showed the cost. The cancel ended the alert rule without a word.
`query apply` copied the rule, but not its firing alerts, so two blackholes in a hold-down of 15 minutes were withdrawn after 35 and 79 s.

## Options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| option | verdict |
| --- | --- |
| Cancel and add in one command, with an alias from the old id | Answers, stream positions and alerts' progress are keyed by the query's number, so every reader would have to follow aliases |
| Overwrite the plan's entry | Epochs stay open to revisions for a minute, and a paused switch measures them late. Both need the old version |
| Two entries, with the boundary fixed when the edit commits | If the coordinators fail just then, switches that have not heard measure the old version, and are lost to every answer of the outage. New queries [had that fault](plan-delivery.md) |
| The same, but postponing the boundary if delivery is slow | Now the switches that *have* heard are lost, since they stopped measuring the old version |
| **Two entries that overlap until the switches confirm** | Every switch measures whichever version ends up holding. It costs a second measurement while an edit of the filter is pending past its planned epoch, which takes an outage |

## What makes it right

- A switch counts in an answer only if its plan had that entry, which was already the rule for new queries.
- A coordinator that is behind may merge an epoch under the old version. The version is part of the answer's `Premises`, so the log drops that answer. Version 1 adds nothing to the digest, so old logs replay as before.
- An edit names the version that it patched. The loser of a race is patched and priced again, so no field's change is lost.
- Several edits within seconds get the same `from_epoch`, and only the last is answered. An epoch for each would break the bound of 10 s at the third edit.

## Wrong guesses

- **Switches could go on keying entries by query number.** A switch that hears of a pending edit, and is then away for over a minute, would never learn that the old version ended: that entry has left the plan, and the number has not.
  Entries now have ids of their own, in the field that held the number. Switches need not know what a version is.
- **To price an edit as if the query were cancelled is enough.** On a plan filled with 616 distinct counts, the first was refused its own original threshold, since a late distinct count may take only 3% of an uplink.
  An edit may now always take what it releases. An edit that only loosens keeps the present envelope if a fresh one does not fit.
- **A name that another owner has should get a 409.** Two of the project's own tests broke at once, because two owners submit the same example. Users' programs would too.
  Now nothing is refused, and the name is *public* only for its first owner. That is recorded when a version is saved: "the oldest query wins" would let an older query take the name by a rename, or when the holder replaces her query.

## Offers

An offer used to leave out every sampled switch, even if none was left, and ignored the quota. `DeviceExclusion` now leaves sampled switches out from the coarsest rate down, tries to take each back if there are at most 16, and gives up if no switch with traffic remains.
The quota is one more condition in the same search, so a query that is only over its quota gets offers by the same code.

## Room for queries on record

The 48 MB for tokens with a quota was held against all owners' queries, so 630 long queries that an unlimited token had cancelled locked every operator out. It now counts only queries that have a share of a quota.
The price is that both kinds together can take 48 MB more than the unlimited tokens' limit.

## Measurements

Three coordinators and four switches with traffic to 5,000 prefixes, all on three cores of a shared machine whose load average was 50 to 75. One run each, so differences of under a factor of two mean nothing. The token was an ordinary operator's.

| median (worst), in ms | 1 standing query | 500 |
| --- | ---: | ---: |
| `PATCH`, 60 times | 77 (277) | 65 (313) |
| `POST`, 30 times | 51 (99) | 54 (225) |
| `query edit`, with its JVM's start, 5 times | 1,526 (1,747) | 2,073 (2,608) |
| `query apply` of one threshold, 5 times | 1,893 (1,998) | 1,753 (2,133) |
| the same at `d24b93b8`, on its older JDK, with no alert rule to wait for | 2,737 (2,918) | 2,698 (5,063) |

Eight clients changed the filter and threshold of 498 queries in 14 s. Sixteen clients then sent 100 edits of one query in 8 s, and got 100 different versions. All got a 200.
The 3,592 answers of those 40 s had no gap, and all were `ok`, on time and from every switch. `EditIT` holds such answers to the oracle, through a leader's death and a paused switch.

## Left open

- `limit` and windows need a field in `Query` and, if editable, in `QueryJson.EDITABLE`. A window can tell from two versions' entries whether it must restart.
- The simulation and `lab chaos` make no edits.
- `query apply --dry-run` adds up the quota over its changes, but not the budgets.
