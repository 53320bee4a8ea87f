# Why churn wore 497 queries down to 477

**Outcome.** Churn does not wear the plan down. A storm does, and its refusals are true. In calm traffic 497 queries stand after 500 replacements on `kestrel`, and 496 after 600 on `wide`. Nothing was changed.

## The problem

A run with 4,000 real switches admitted 497 of the mix, replaced one query a second, and had about 477 left after 98 epochs.
The guesses were a leak in the accounts, envelopes that only grow, and an order of arrival that favours expensive queries. But that run's last 42 epochs were a storm of three times the traffic.

## What was measured

Eight epochs of `kestrel`'s real statistics, at that run's seed, were replayed through admission with five replacements an epoch. For the storm, every switch's totals were tripled. No switch's real use corrected the prices.

| replacements | calm throughout | a storm from the 280th to the 500th |
| ---: | ---: | ---: |
| 0 | 497 | 497 |
| 300 | 499 | 499 |
| 500 | **497** | **486** |
| 700 | not run | **469** |
| 1,100 | not run | 494 |

Submitting the last 500 to an empty plan also gave 497, so the history leaves no residue.
`highwater lab study capacity --workload wide,seed=4411 --unchecked --epochs 5` has real meters and growing envelopes. There the plan went from 494 to 496 in 600 calm replacements, and was never below 492.

## Why a storm costs so many

A query that arrives in a storm must be given twice the storm's traffic, which is six times the usual. It replaces one that held twice the usual. So a distinct count or an absolute threshold needs three times the room that it frees, in a plan that was full.
The storm refused 14 arrivals, each of which needed at least 500 counters.

The storm's cheaper arrivals keep their envelopes, since an envelope never shrinks. They used up the reserve, and 17 more were refused after the storm, one of them for 16 counters. The plan recovered as they were replaced.

## What lost, by reasoning

| option | why not |
| --- | --- |
| Less headroom for a query that arrives in a storm | The envelope is promised to be the recent traffic with the configured headroom, and a storm is when traffic is most likely to rise again |
| Release a storm's envelopes afterwards | A query is promised `ok` answers inside its envelope for as long as it stands |
| Refuse more middling queries in a storm, to keep room for tiny ones after it | It would raise the count, at the expense of the queries that operators want during an attack |
