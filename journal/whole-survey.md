# Admission that is never blind

## The problem

The fault campaign found answers degraded inside their envelopes with no storm in sight. A coordinator that had
just restarted, or woken from a pause, had no census or a few, took the network for idle, and admitted what did not
fit. The same held for up to 12 s after a cluster's start, since a switch says nothing until its first whole epoch
has closed. A first patch, "no census at all means that we were paused" (`9fca4b5`), covered one case of four.

## Options

These were reasoned about. Only the last was built.

- **503 until a whole census has come in.** Simple, but it refuses for seconds at just the moments when scripts
  submit: after a start and during a failover.
- **Save the survey in the log.** It is megabytes an epoch, and stale after a long outage anyway.
- **Judge idleness from the switches' progress messages.** They tell busy from idle, but carry no sample to cost a
  query by.
- **Get the censuses sooner, and wait inside the request for the rest.** A switch forecasts its first census. A
  coordinator asks its peers for those that it missed. `Coverage` alone says when there are enough.
  [Admission](../docs/admission.md#a-fresh-whole-survey) has the rules.

## The forecast

Totals scale with time, but flows do not: long ones are all seen in the first moments. So a switch looks at its
count of flows twice, and extends the line through the two on logarithmic scales.

`lab up --profile wide,seed=1,switches=50,start=EPOCH --switches-per-process 50`, with `/v1/queries/explain` asked ten
times a second. One run, on 4 cores of a 32-core AMD EPYC VM that was overloaded with other work, so the switches lagged.

| seconds into the traffic | envelope of all bytes | of all address pairs |
| ---: | ---: | ---: |
| 0.8 | 0.06 GB | 3,500 |
| 1.7 | 6.0 GB | 233,000 |
| 2.4 | 22.5 GB | 729,000 |
| 7.4, the first real census | 22.9 GB | 608,000 |

In the first two seconds only some switches have told of their traffic, and the others' last word is "idle". A query
admitted then gets too small an envelope, as one admitted just before the traffic does. We left that: on a network
that was idle it has no standing query's headroom to take, short of one admitted in an earlier busy spell.

`CoverageTest` has the rules, and `AdmissionIT` checks on real processes that the first request after a start, and
after a restart with half the switches dead, gets a 201 with an envelope of real traffic.
