# The overview

## The problem

A new cluster's console showed an empty list. The first thing that users of other flow analysers do is look at the traffic and its largest keys, and here that took seven well-guessed queries.

## The design

`PUT /v1/overview` submits seven ordinary queries without thresholds, as its caller. The page reads their kept answers through one function, `readSeries`.

| question | choice | what lost, and why (by reasoning, unless a run is named) |
| --- | --- | --- |
| Where is it recorded that the overview is on? | Nowhere. Its queries have idempotency keys that begin with a line break, which no client can send. | A flag in the replicated state needs a place in snapshots and backups, and can disagree with the queries. Names would let any operator have the leader edit a query. |
| Who defines the queries? | The coordinator. | The console, the command line and the demo would each have had a copy. |
| When are thresholds chosen again? | Every 15 s the leader asks what admission would choose, and edits if that is three times away, or if sampling has outgrown the query. | A stored fingerprint of the fleet misses changes of traffic, and is one more state for a new leader to recover. |
| Does the leader add the customers' query when a list appears? | No: the page offers it. | A query that came back by itself would keep its list from ever being removed. |
| A layer for all other traffic? | No. | Eight keys can be a twentieth of the total, and would be too thin to read. |
| Long ranges? | `step_epochs` reads evenly spaced answers. | A day is 17,280 answers for each query. Skipping can miss a short peak, and the page says so. |

## The window and the epsilon

These are the thresholds that admission chose for a top 12, on 8 of the lab's sFlow routers at 1 in 4,096, with the counters that each switch would reserve.

| window, epsilon | at 33 Gbps | at 850 Gbps |
| --- | --- | --- |
| 5 s, 0.25 | 10 Gbps, 177 | 20 Gbps, 600 |
| 5 s, 0.5 | 4 Gbps, 97 | 3 Gbps, 13,641 |
| 30 s, 0.25 | 2 Gbps, 686 | 3 Gbps, 6,829 |
| **30 s, 0.5** | 800 Mbps, 853 | 3 Gbps, 1,233 |
| 1 min, 0.5 | 500 Mbps, 590 | 3 Gbps, 963 |

A minute's window would not be full within a minute. On the large network the counters set the threshold, and not the samples, which I had not expected.

I also guessed that a wide epsilon would not widen large keys. At 1.17 Tbps the largest key's interval was −3.0% to +10.8% at 0.5, and −2.8% to +10.6% at 0.25, both with a threshold of 4 Gbps. It was −3.3% to +3.4% at 0.1 with 53 Gbps.
So the low threshold costs that width, and the epsilon costs almost nothing.

Totals have no window, so that a flood shows in the next answer. At 0.25 their threshold was 12 Gbps, below which the page showed no traffic at all. At 0.5 it is 3 Gbps, and a total of 850 Gbps is still within 2.2%.
Below the threshold the page plots the answer's estimate of its matching traffic, between 0 and the most that an unlisted key can have.

## As a new user

With 850 Gbps and 2,000 customers, turning it on took 1 s. The totals, customers and entry points were full after 10 s, and the last panel had its eight rows after 19 s. All seven answers were `ok`.

When the traffic fell to 33 Gbps, the leader lowered four thresholds from 3 Gbps to 800 Mbps within about 20 s, and raised them again when it came back. No answer that was looked at was degraded.
A lower threshold restarts a window, so the smaller keys were unlisted for up to 30 s, which the plot shows as a wider band.

It added 1,029 lines of product code, about two fifths of them the page, and removed 24.

## Later

The queries became kept ones, without windows, and the page now reads their series for any range that is too long for answers. [The entry on series](history.md#what-the-overview-lost) says what that cost.
