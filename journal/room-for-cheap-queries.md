# Three ways in which a storm shut cheap queries out

**Outcome.** All three are fixed, and `ReserveTest` covers each. A long storm can still use its half of the reserve up, which is 2% of each budget.

## The problem

`EnvelopeIT` failed once: a query needed 19 counters, and 9 were free. It had failed [once before](admission-in-a-storm.md), and that failure was never reproduced.
The guess was random hash secrets. That was wrong. A storm's new busy switches follow from its first epoch, and so from the wall clock.

The test's steps were replayed in virtual time, from 57 different epochs. Two replays refused a cheap query, for different reasons. Both needed an epoch to pass while the network was being filled, so that counters ran out before the uplink did.
A first test without that step passed on 16 seeds, and proved nothing.

| cause | fix | seeds of `ReserveTest`'s 40 that fail without it |
| --- | --- | ---: |
| The reserve's second half opened only at an overloaded switch. A storm may spare the switch that was full, and a query needs room everywhere | A storm anywhere opens it everywhere | 4 |
| One flag marked a query as admitted on the reserve. Those that had taken the last counters were so counted against the uplink's reserve too, and filled both its halves | The flag is a bit for each budget. A stored `true` stands for all | 20 |
| Under churn, many queries take the same last room in turn, and keep their marks. After 100 arrivals on `kestrel` they added up to 6,100 counters, of a reserve of 2,400 | The storm's half counts only queries that came in a storm | it has its own test |

The counts are from before the third fix. That cause was looked for because a real storm on `kestrel` had refused queries of 56 counters with none free. That run was not repeated.
With all three, 60 replays refused nothing, the two bad ones among them.

## What it costs

One owner's overrun at one switch counts as a storm, if it takes 2% of a budget. Cheap queries then get their 2% even where the estimate of the others is already over the limit.

## What lost, by reasoning

- **A query on one reserve must fit them all.** It needs no new bits. But beside a full uplink about 35 small sums would fit, where 360 do.
- **No marks, only the estimate.** The estimate moves by more than the reserve, which is why the marks exist.

## Other tests with a thin margin

`ScenariosIT` fills a switch, cancels, and wants 90% of the room back. Sixty replays from different epochs all scored 100%.
The other system tests that look at a verdict were only read. They ask for far too much or very little, or take an offer, which has a margin of its own.
