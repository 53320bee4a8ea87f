# A threshold for each customer, and top N

## The problem

A carrier's 2,000 customers have limits from megabits to tens of gigabits. That took a query each, and a trial was stopped at 650.
One query should do, with the same three statements for each key at its own threshold.

## Counting: at the least threshold

A switch's error is the same for all keys of a measurement. We saw three ways to serve many thresholds. Only the first was built.

| option | for | against |
| --- | --- | --- |
| **count at the least threshold** | no change to the packet path, the reports, the bounds or windows | a key by address costs what the least threshold costs |
| a measurement for each power of two of the limits | each tier at its own error | plans, seals, merges, envelopes and edits all take a query for one measurement |
| scale each record by its key's tier | one table, and few candidates in the merge | a look-up for each record; one more rounding to prove; a window's panes would change scale with each version of the list |

What decided it: the other two would not get more queries *admitted*. An envelope is in bytes, and inside it all traffic may move to the
smallest customers. With a /24 each, that brings far more than 20,000 addresses over their limits, which no answer can list. So a query by
address must be priced at the least threshold in any design that keeps promise 5.

We considered not reserving for that case, as is done for the keys of distinct counts. That would be a weaker promise, so we did not.

**What this costs.** Six switches carried 229 Gbps for 2,000 customers with a /24 each and limits from 1.6 Mbps to 1.6 Gbps, many of them near their limits.

| key | submitted while idle | submitted under that traffic |
| --- | --- | --- |
| `dst_ip@customers` | admitted; `ok` in 8 of 8 epochs, at 0.12 to 0.18 of 0.2 | admitted |
| `dst_ip` | admitted; the same, though 400 times beyond its envelope | **refused**; a least limit of 32 Mbps would fit |

A count in Python found no wrong key in those 16 answers. A filter `dst_ip IN @list` now bounds the keys by the list's addresses, which helps lists of hosts and small prefixes.

At full size we asked admission alone, in virtual time (seed 77), beside 494 queries of the standard mix. There were 2,000 customers with a /19 each, and limits from 100 Mbps to 100 Gbps.

| key | `wide` | `kestrel` |
| --- | --- | --- |
| the label | admitted: 954 counters, 1.4 million reports an epoch | refused: it needs 1,226 counters at one switch where the mix left 141. It fits without that switch |
| the label, over 5 minutes | admitted: 17 MB for the window | the same |
| the address | refused; a least limit of 1.6 Gbps would fit | refused; 32 Gbps would fit |

`Plan.activeIn` and `Plan.standing` give each query at its least threshold. So switches, merges, windows, early notices and admission
needed no case for it. The first idea was a second accessor at each of some forty uses, and one missed use would have been a quiet error.

**Distinct counts by label always use exact pairs.** The kind of sampling is fixed at admission, but a list may lower the least threshold at any time.
The lossy and compact kinds are valid only above some threshold. This costs counters (not measured apart), and spares a 422 that nobody could understand.

**A floor.** `at_least` came later, since one low limit refused a whole list. It only raises the least threshold and each key's own, so it needed no new bound. Offers raise the floor, as raising `absolute` alone never changed such a price.
A kept query is counted no more coarsely than its `absolute`, by which its series' accuracy is promised.

## Listing: by each key's interval

The first plan was a cutoff for each threshold. That is 2,000 root searches an answer, each of many intervals, and a distinct count's interval takes tens of microseconds.
But the bound's event covers every observation at once, so the rule may look at the data: list a key if the middle of its interval reaches its threshold, and
state the epsilon that this achieved. The work then goes by the keys that reach the least cutoff.

Top N uses the same freedom. A full list states its epsilon from its least lower end, and not from the floor. So the top 20 can be `ok`
when the floor alone could not be resolved. The limit on widths does not imply the contract's limit on `unlisted_upper`, so that is a term of its own.

## Columns

They are further sections of the list's encoded content. So the log, backups, versions, equality and delivery carry them unchanged, and a list
without columns keeps its bytes. The price is that a changed limit is sent to every switch. 100,000 prefixes with four columns take 1.9 MB.

A value whose label has no prefix is left out and named in the reply. It is no 400, since entries and limits often come from two systems that are briefly out of step.

## What failed

- A larger envelope for keys by label on an idle network. It applied only to the first query of a plan, and the others were `ok` without it. It was removed.
- A 422 for a missing column came before the 403 for another owner's list. The check of the promises found that.

## Spreadsheets

61 rewritings of one file, as people and spreadsheets save it, found two faults: an empty column beside the prefixes was taken for the labels, and so
was a column of numbers when the labels were missing. The first is now read, and the second refused. A totals row and a row of units are refused, with a message.
`1.250` is refused unless commas separate the cells, since it may be either number. A column that is not plainly of limits is skipped with a note if any cell is no number, as older files have notes there.

## Times

One coordinator and six switches on three cores of a machine with a load of 30 to 60. Single runs.

| through | small | large |
| --- | --- | --- |
| `PUT /v1/lists` | 2,000 labels, 2 columns: 130 to 350 ms | 100,000 labels, 4 columns: 3.8 s |
| `GET /v1/lists/{name}` | | 1.1 s |
| `POST /v1/queries`, by label or with a limit | 42 to 112 ms | 49 ms |
| `lists import`, with the JVM's start | 4 rows: 1.2 s | 100,000 rows: 5.5 s, up to a 422 |
| `query history`, one answer | 2.0 s | |
| `GET /v1/answers/metrics`, two answers of over 1,000 keys | 30 ms | |
