# Submissions that do not wait, and coordinators that stand by

**Outcome.** Under steady traffic a request no longer waits for statistics, or for a few slow switches, and pricing the mix takes a quarter of the time. **The targets of 3 s for the 500, 300 ms for one, and 10 s for the 500 one by one were not shown to be met.**
Every figure here is from a 32-core VM that other work kept at a load of 50 to 130, and is one run.

Requests have since been made to wait for statistics again ([Q-1404](bugs/Q-1404-an-unnoticed-flood-is-not-waited-for.md)).

## The problem

With 4,000 real switches on many machines, the mix took 16.5 s to admit, and one submission 7.7 s at the p99. Every coordinator also decoded 10.5 MB of statistics an epoch, and refreshed its model.

## Pricing

`kestrel`'s real statistics were replayed through admission on one thread.

| | the mix in a new JVM | once compiled |
| --- | ---: | ---: |
| before | 4.8 s | 4.5 s |
| Switches are grouped by the fields that they lack, and a filter without devices tests no row's switch | 2.7 s | 1.4 s |
| Also, a snapshot keeps 512 filters' views, and not 32 | 2.4 s | 1.1 s |

The guess was the passes over 131,000 sampled rows. But 45% of the profile was `LackingFields`, which asked for each of 4,000 switches which fields the query reads.
A batch now also builds its views on all cores, which is 40% of what is left. That was not timed by itself.

A refresh takes about 0.3 s there, and over a third of it is sorting addresses. `Arrays.sort` was tried and lost: 10 to 12 ms for 131,072 entries, against 7. A stable radix sort replaced both, and the noise hid its gain.

## Waiting for statistics

An envelope must cover the last closed epoch in 98% of requests, and that epoch's statistics come 0.7 to 1.5 s after its close.

| option | verdict |
| --- | --- |
| Always wait | A third of all requests wait. It was the intent, though [it never worked](bugs/Q-1403-statistics-were-not-waited-for.md) |
| Wait only if the tuner's totals jump | By reasoning: it misses traffic that moves to another port |
| Send the samples before the close | By reasoning: they take the uplink from the closing reports, and still miss a late flood |
| **Wait if switches foretold a change, or if the filter has under four sampled records** | Built |

For that a switch must notice a change, and a light one samples only eight records. It now counts about 4,096 records an epoch in its mix, in the same 64 counters. It also looks again 0.5 s before the close, and then sends totals alone.

The first form kept the old limit of a rise by 2%. That was landed before it had been tried on generated traffic, where most switches then sent a forecast in every epoch:

| least rise, of a switch's records | 2% | 3% | 5% | **8%** |
| --- | ---: | ---: | ---: | ---: |
| false alarms in 1,000 epochs of `wide`'s switches | 625 | 350 | 51 | **2** |
| in 60 of `backbone`'s | 34 | 20 | 4 | **0** |

A tenth of `wide`'s switches also forecast more bytes in every epoch, as they did before, because of large flows. So a forecast says whether the records themselves changed. Those switches may carry 2% of the traffic before requests wait, and all forecasts together 25%.
Of the mix, 14 filters on `wide` and 8 on `kestrel` have under four records. So about one single request in 100 still waits, and so does a batch of the mix that comes in an epoch's first 1.5 s.

What is given up: a flood on a filter that already had traffic, and that is under 8% at nearly every switch, is in envelopes only once its statistics are in ([Q-1404](bugs/Q-1404-an-unnoticed-flood-is-not-waited-for.md)).

## Waiting for switches

A query's first epoch is fixed only once the switches have it, so that [an outage cannot leave them without it](bugs/K-13-first-epochs-lack-switches.md). That promise needs every healthy switch, and the wait stays.

- The slow switches that revision 0 may do without, at most 0.1%, are no longer waited for. In the simulation, one switch of 3,000 that stood still for a second held a request for over 700 ms, and now for under 300.
- Rounds of the plan were 250 ms apart for 4,000 switches. Each aggregator now goes by its own share, which is 50 ms with five. That was not timed by itself.

## Admission in one place

| option | verdict |
| --- | --- |
| Forward requests to the leader | Not built. It needs a second transport for batches of 4 MB and their replies, and a failure of that path is a new way to get a 503 |
| Send the samples to the leader alone | Not built. A failover, or a request elsewhere, would first fetch 31 MB |
| **Every coordinator holds the messages, and only one that is needed reads them** | Built |

Sampled rows are now views of their message, so a coordinator that does not price decodes none. With over 256 switches, one that nothing has asked for a minute refreshes once a minute. The leader's duties keep it ready, and a request wakes any other for the price of one refresh.
Clients that spread requests over all coordinators keep them all awake. Statistics are still sent to every coordinator, but not in the first 1.5 s of a merge. The processor time that this saves was not measured.

None of this rests on hearing each switch: a site could send its forecasts' totals and a pooled sample.

## On real processes

Five coordinators and real switches on `wide` were timed through the API. Leaders changed in the larger runs, and whole processes stood still for half a second, so these figures say little.

| | before | after |
| --- | --- | --- |
| 4,000 switches on 24 cores: the mix as one batch | 36.5 s | 23.7 s; in another run no reply in 40 s |
| one submission there: median, worst | 1.9, 7.5 s | 1.1, 4.8 s |
| 100 switches on 14 cores: the 500 one by one, in new JVMs | 21.6 and 20.9 s | 21.3 and 29.7 s |
| the same again, in the same JVMs | not run | 12.3 s |

Only the 29.7 and the 12.3 are from after the false alarms were fixed. That small fleet admitted 308 and 287 before, and 260, 318 and 257 afterwards. The spread was not traced, and nor was the batch's time.

The last run logged each step of its 1,000 submissions:

| step, ms | median | mean |
| --- | ---: | ---: |
| waiting for statistics | 1 | 14 |
| assessing one that fits | 7 | 37 |
| assessing one that is refused, with its offers | 46 | 70 |
| saving | 101 | 122 |
| until the switches have it, and its first epoch is saved | 196 | 234 |

So the 500 one by one are limited by two commits of 70 to 100 ms each, and not by admission, which had 13% of the coordinators' processor time. Compilers had 23%.
The next step is in the log: 575 admitted queries caused 1,283 entries that confirm a delivery, since each coordinator sends its own.

One traced run had 2,000 switches on 24 cores, at a load of up to 96. The batch took 10.1 s: 0.6 before its first draft, 5.3 in six drafts on one thread that got about half a core, 1.8 in their commits, and the other 2.2 after the last.
Single submissions took 618 ms at the median. Of that the statistics took 8 ms, assessing 9 and saving 31, and the switches' confirmation 521. Three assessments of 22 took over 700 ms, probably in pricing the batch's queries again on another coordinator.
