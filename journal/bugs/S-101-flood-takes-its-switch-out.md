# S-101. A flood took the flooded switch out of every first answer

**Fixed.** A switch that is short of time now samples less, says so, and seals on time.

## How it showed

Found by a model that tested the switch and had not written it. Five switches ran what admission takes of the standard mix, and one got a DNS reflection flood of 2 million packets a second for a minute.
At `0f1b7579`, on four Xeon cores, it was `missing` from all 12 first answers, and from up to 10 epochs for good. The query for heavy prefixes stayed `ok` over the others, and did not show the flood.

With the later helper threads, on four EPYC cores, that flood no longer showed it: the switch kept up on 2.3 cores. That was only a higher limit. At 5 million packets a second it missed 14 first answers, and fell 13.5 s behind.

## Cause

A switch shed load for counters and uplink, but never for time. A sum's sampling threshold followed only its query's epsilon, however far it was beyond its envelope.
A distinct count whose cut had fallen was still selected at the planned cut, and thinned only afterwards.

## Fix

`ProcessorBudget` compares the time spent on each batch with how long its traffic lasted. When it runs short, `SampleThrottle` cuts the largest samplers down to one level: those beyond their envelopes first, and the others only if the seal would still be late.
Summaries already declared both thresholds and cuts, so no format changed.

These were considered, and not built:

- **Go by how far the switch is behind the clock.** A switch that was paused, or had waited for its plan, would be degraded although it catches up by itself. A capture is never behind by more than its ring holds, so it would never shed.
- **A fixed number of samples a second.** It needs no clock, but wastes a fast processor and does not save a slow one.
- **Double the error budget,** as for counters. The time goes to looking up sampled records, before any budget is spent.

Cutting all to one level differs from the other budgets, which prefer to degrade few answers. It is cheap here: only a sum's highest threshold is declared, and a share's rises through the epoch anyway.

The proof of a sum's bound had needed thresholds that no coin affects, because a record could once be sampled twice. Time depends on the coins. No record is sampled twice any more, so the proof now lets a threshold depend on all that came before it.

## Test

`ShortOfTimeTest` runs the real meter and merge on a virtual processor, and holds every answer to exact counts. Its healthy cases are a processor that just keeps up, and a pause of 4 s.
`BurstAtTheCloseTest.aSwitchSamplesLessOnlyIfItsClockShowsThatItIsTooSlow` shows that the switch tells the meter of its time.

On real processes, one run each, with the cluster on four cores of a machine whose load was about 22 of 32:

| flood, packets a second | | first answers without the switch | its cores | counted after |
| --- | --- | ---: | ---: | ---: |
| 5 million | before | 14 | 3.3 | 2.1 to 13.5 s |
| 5 million | after | 0 | 1.6 | 0.1 s |
| 10 million | after | 0 | 1.6 | 0.1 s |

## Cost

Queries that the flood matches are `degraded`, where they were `ok` without the switch. The victim was listed first in every epoch. A switch reads its clock once for each batch.
The constants were chosen by judgement, and only these values were tried.
