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

## With real switches on many machines

In [the second run](where-the-time-goes.md#the-second-run) a submission took 737 ms at the median and 8.2 s at the p99. It kept no time for each request, so this is read from the coordinators' profiles and from the code.

| a refresh of the model | began, ms after the close | took, ms |
| --- | --- | --- |
| calm | 2,100 to 3,200 | 300 to 800 |
| at a coordinator that stood by, or in a storm, where every query is priced again | 1,800 to 3,400 | 1,500 to 2,000, and once 3,300 |
| with two of five killed | 2,000 to 4,400 | 1,500 to 3,800 |

- **A refresh ran on one thread.** In a storm it reached into the next close, so requests that needed no new statistics waited for the old ones.
- **The client went from one coordinator to the next.** A request may rightly wait 4 s, and the client gave each coordinator 2 s. The next one stood by, and first had to price every query. After the kills every survivor had requests, and refreshed in nearly every epoch. Four such attempts are 8 s.
- **A retry of a saved query waited for statistics too,** since its key was looked up only afterwards.
- **Statistics were passed on in slow start in every epoch,** from 16 kB to the 2 or 3 MB of a home. That is about eight batches of 160 ms, by arithmetic.

| change | what it gains |
| --- | --- |
| A refresh unpacks, pools and prices on half of the cores, at a low priority, and the traffic's mix is not looked at during a merge | With 2,500 real switches at a load of 80 to 105, the median refresh took 133 ms against 157 where requests came, and 322 against 546 elsewhere. The longest took 1.1 s against 2.7. That is one run each |
| The Java client stays up to 6 s with a coordinator that still says it is ready. It asks within the 2 s, so a dead one costs no more than before | No coordinator is woken for nothing. Not timed |
| A retry's key is looked up first | Not timed |
| A large fleet keeps the window of its statistics | Not timed by itself |
| A quota's snapshot without forecasts is made once, and not for each query of a limited token | Found by reading: each took as long as a calm refresh |

**One entry for a whole batch lost.** A batch that was alone could draft for 2.5 s, to save a commit of 0.8 s. With 2,500 real switches in three sites, at a load of 100, its one commit took 1,485 ms, where two took 873 and 755. The batch took 4.6 s against 4.4, once each. About 600 ms of that commit passed before any coordinator applied the entry, and applying it held the log's thread for 400 to 700.

The low priority came after those runs. In a recorded storm on starved cores a refresh had taken up to 17 s, across three merges. That storm collapsed after its kills with either priority, as it did before these changes at a like load.

### What is measured, and what is missed

All are single live runs on `wide`, on a machine that other work kept busy.

| | asked | measured | load |
| --- | --- | --- | ---: |
| the 500 as a batch, in three sites with 2,500 switches | 3 s | 4.7 s before these changes, which hardly touch a batch | 90 |
| one submission there, of about 80: median; worst | 570 ms at the p99 | 624; 2,206 ms, and before 721; 1,736 | 80 to 105 |
| the 500 one by one, from eight clients, with five coordinators and 100 switches on 14 cores | 10 s | 10.9 s in new JVMs, and 5.7 s again. That small fleet admits 250 and 286 of them | 85 to 95 |
| standing after 600 replacements, in virtual time (`lab study capacity --workload wide,seed=58213 --unchecked --epochs 3`) | 495 | 497, from 496, and 494 at the least | |

With 1,500 switches, before these changes, the median submission took 444 ms: 189 to save it, 34 for the switches, 44 to hear of that, and 182 to fix its first epoch. So two commits are most of it, and a leader in another site makes each two round trips.
The slowest still wait for a switch that is short of processors, or for statistics. A filter that the samples hardly match must wait for those, and that is about one request in 100, so it sets the p99.
