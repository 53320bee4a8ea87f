# Where a submission waits

**Outcome: both targets are missed.** With 4,000 real switches on one machine, a submission takes 264 ms at the median and 1.7 s at worst, against 300 ms. The 500 take 5.2 s, against 3.

## A wrong figure

A submission was said to take [2.2 to 5.5 s at the p99 in a storm](runs/the-cheaper-merge.md). That was the mix's one batch, which is sent before the storm. The benchmark counted its time once for each of its 500 queries.
It now prints that as `admit_ms`, and leaves it out of `reply_p99_ms`.

## The trace

`lab bench storm-up --seed 774013 --warm-up 4 --epochs 9 --start-seconds 65` ran once at `419a993a`, with a log line at each step, on a 32-core AMD EPYC VM. The generators share those cores.

| step, ms | mostly, when calm and warm | in the storm |
| --- | --- | --- |
| assessing | 7 to 45 | 8 to 64 |
| saving | 8 to 28 | 10 to 86 |
| **until every switch has confirmed the plan** | 40 to 330 | **1,300 to 1,520** |
| fixing the first epoch | 3 to 24 | 15 to 111 |

The guess was that it waits for a refresh of the model. It does not: assessing took 13 to 60 ms beside refreshes of 900.
In the storm the machine is out of processor time, and some switch never confirms within the 1.5 s for which it is waited.
That wait is what keeps [a query's first epoch whole](bugs/K-13-first-epochs-lack-switches.md), so it was not shortened.

Of the batch's 5.2 s, 4.1 go to pricing and drafting on one thread, 0.5 to five log entries and 0.25 to the switches.
That code is cold: by itself on a faster machine, pricing the mix takes 1.7 s the first time and 0.7 s afterwards.

## What was changed

- **A refresh of over 2 s passed for a loss of contact,** since one thread did both. Requests then waited for the next statistics and another refresh: 3 to 4.5 s, in a run on four starved cores. Another thread now notes the contact.
- **A refresh of over 50 ms waits while an epoch is being published,** unless requests are waiting for it. A real storm is priced before its first close anyway, from the switches' forecasts. The gain to the merge was not measured.
- A large fleet's statistics are read as seldom as twice an epoch, not each second. That was not measured either, and a coarser sampling rate is then seen up to 2.5 s late.
