# Admission decides on fresh statistics, and quickly

**Outcome.** A coordinator never decides without recent traffic statistics of nearly the whole fleet: it holds the request until it has them, and a switch forecasts its first ones.
A decision for 4,000 switches takes 1.3 to 2.3 ms at the median. The slowest replies were the first ones, which waited for classes to load. **These runs do not show that the target of 200 ms at p99 is met.**

The parts:

1. [Admission that is never blind](#admission-that-is-never-blind)
2. [Deciding faster](#deciding-faster)

## Admission that is never blind

### The problem

The fault campaign found answers degraded inside their envelopes with no storm in sight. A coordinator that had
just restarted, or woken from a pause, had no statistics message or a few, took the network for idle, and admitted what did not
fit. The same held for up to 12 s after a cluster's start, since a switch says nothing until its first whole epoch
has closed. A first patch, "no statistics message at all means that we were paused" (`9fca4b5`), covered one case of four.

### Options

These were reasoned about. Only the last was built.

- **503 until a whole statistics message has come in.** Simple, but it refuses for seconds at just the moments when scripts
  submit: after a start and during a failover.
- **Save the traffic snapshot in the log.** It is megabytes an epoch, and stale after a long outage anyway.
- **Judge idleness from the switches' progress messages.** They tell busy from idle, but carry no sample to cost a
  query by.
- **Get the statistics messages sooner, and wait inside the request for the rest.** A switch forecasts its first statistics message. A
  coordinator asks its peers for those that it missed. `Coverage` alone says when there are enough.
  [Admission](../docs/admission.md#fresh-statistics-from-every-switch) has the rules.

### The forecast

Totals scale with time, but flows do not: long ones are all seen in the first moments. So a switch looks at its
count of flows twice, and extends the line through the two on logarithmic scales.

`lab up --profile wide,seed=1,switches=50,start=EPOCH --switches-per-process 50`, with `/v1/queries/explain` asked ten
times a second. One run, on 4 cores of a 32-core AMD EPYC VM that was overloaded with other work, so the switches lagged.

| seconds into the traffic | envelope of all bytes | of all address pairs |
| ---: | ---: | ---: |
| 0.8 | 0.06 GB | 3,500 |
| 1.7 | 6.0 GB | 233,000 |
| 2.4 | 22.5 GB | 729,000 |
| 7.4, the first real statistics message | 22.9 GB | 608,000 |

In the first two seconds only some switches have told of their traffic, and the others' last word is "idle". A query
admitted then gets too small an envelope, as one admitted just before the traffic does. We left that: on a network
that was idle it has no standing query's headroom to take, short of one admitted in an earlier busy spell.

`CoverageTest` has the rules, and `AdmissionIT` checks on real processes that the first request after a start, and
after a restart with half the switches dead, gets a 201 with an envelope of real traffic.

## Deciding faster

### The problem

With all of `wide` on one machine, deciding the standard mix took 14.9 s, and a reply 1.2 s at p99. Most of the mix
was refused, and a refusal searched for two offers by costing the query at 4,000 switches a dozen times or more.

### How it was measured

Three epochs of statistics messages from `wide,seed=1` were saved, and one thread gave the mix to an `Assessor`, four times over
in one JVM. The figures are that thread's CPU time in the last three rounds. The machine, a 32-core AMD EPYC VM, was
shared with heavy work, and the same code varied by up to 1.7 times. A hash of every refusal and offer was compared
before and after each change, and never differed. `lab study admission` times assessments in much the same way.

| | the mix | refused sums | refused distinct counts | p99 | costing the plan again |
| --- | ---: | ---: | ---: | ---: | ---: |
| before (`b19bff4`) | 5.3 to 5.8 s | 2.3 s | 2.6 s | 60 ms | 430 to 510 ms |
| narrow search, address index (`ff0b782`) | 3.5 s | 0.7 s | 2.2 to 2.5 s | 52 ms | 265 ms |
| after the distinct bound was sharpened (`558501a`) | 4.3 to 5.9 s | 0.3 to 0.6 s | 3.6 to 4.8 s | 107 to 134 ms | 180 to 260 ms |
| secants (`8703b6e`) | 2.0 to 2.5 s | 0.5 to 0.7 s | 1.2 s | 39 ms | 240 to 290 ms |
| a more expensive bound again, and no repeated searches (`d5f3c4e`) | 1.7 to 2.6 s | 0.3 to 0.7 s | 1.0 to 1.4 s | 31 to 46 ms | 200 to 440 ms |

### What helped

- **Offers are searched for where the query was tightest**: at up to four switches. Only the result is tried everywhere.
- **The first assessment makes no offers.** A refusal has to be repeated on a plan that is known to be current, and
  both used to search. This is not in the table.
- **Rows are sorted by address.** A test on the first 16 bits was meant to spare most rows a closer look, but a
  carrier's customers share those bits. That look was a quarter of the profile.
- **Secants for bisection.** A sampling level is a search over a search over a search. The outer two are nearly
  straight lines. For 252 combinations of threshold, epsilon and traffic the levels were the same, in 136 ms and not 917.

### Wrong guesses

- That 4,000 switches were the cost. Half of it was the level of distinct counts, which no switch enters into. The
  profiler hid this: it takes no samples inside `Math.log`. Timing each kind of verdict showed it.
- That keeping the sample's addresses in columns would speed up a study. It made no difference here, where the rows
  were read from a file and lie together. It was kept, since a coordinator's lie scattered, but that is not measured.

### What is left

In a coordinator that has just started, the JIT compilers took half of the CPU while 500 queries were decided. The rest was
spread over the log, the state machine and the API, with no part above a fifth of the whole. The innermost search of the distinct bound still
bisects. A study still costs every measurement again. With nearly 500 of them it was 43% of a coordinator's
Java samples on `wide`, so a study that takes over a third of a second now comes every second or third epoch, unless traffic
changes. That gain is by arithmetic, and was not measured. The price is that the model's error is corrected up to 10 s later.

### The slowest replies

Later the 99th percentile of a reply was 241 to 404 ms in short runs of `wide`, and 284 ms on `kestrel`, with 40 ms between sites. The verdict
was not the cause. Against a traffic snapshot of 4,000 switches it took 1.3 to 2.3 ms at the median and 7 to 13 at p99, refusals with their offers included.

**The first requests.** With 8 clients, the p99 of 500 requests is set by the first eight. They waited while some 450 classes were loaded, most of
them the address library's and lambdas. A warm-up existed, but its one query had no prefix and was never assessed. `WarmUp` now takes three
through a made-up traffic snapshot. On 3 coordinators and 50 `wide` switches, all on 4 cores of the overloaded machine:

| | the slowest 201 | p99 | median of the 201s |
| --- | ---: | ---: | ---: |
| before, two runs | 917 and 829 ms, among the first eight | 634 and 657 ms | 101 and 125 ms |
| warmed up, two runs | 326 and 399 ms, not among them | 326 and 410 ms | 110 and 158 ms |

Refusals are now the slowest, at up to 768 ms. We take what is left for the wait for a core, but did not prove it, and this does not show that 200 ms is met.

**Trips through the log.** A refusal was assessed, made current by a round with the leader, assessed again, and then written to the log to make
it final for its idempotency key. At a follower each of the two trips is two round trips, and a caller could wait for another's round first:
160 to 240 ms at 40 ms. Now the refusal carries its plan version, and the state machine turns it back only if a query was cancelled since. A booking
that loses a race no longer asks the leader either, if the winner has been applied here already. This is by counting: the kernel here cannot
delay packets, and `kestrel` was not run again.
