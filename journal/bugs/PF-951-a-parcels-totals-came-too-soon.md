# PF-951. Behind a gate, a cold epoch degraded over 100 queries inside their envelopes

A capture's first epoch, or its first after the network was idle, lost a quarter of its `ok` answers if the meter kept up with the gate. Their bounds stayed true.

## How it showed

Found by a model that had not written the code. One full link of `carrier,seed=90417` ran 488 queries in virtual time, with the real gate, meter and tuner. Each millisecond was one parcel of 12,000 records, and the meter had unlimited time.
"Degraded" is the switch's own verdict.

| cold epoch | degraded inside | uplink |
| --- | ---: | ---: |
| no gate | 0 | 757 kB |
| the gate, with a parcel for each batch | 0 | 761 kB |
| the gate | 116 | 1,276 kB |
| with parcels of at most a half to a 32nd of the epoch's records so far, in five runs | 114 to 120 | 1,273 to 1,285 kB |
| **with the totals spread over the parcel,** in steps of 256 to 2,048 rows, in four runs | **0** | 753 to 758 kB |

The author's runs did not show it, since there the meter fell behind, and the forecast raised the sampling thresholds.

## Cause

All of a parcel's totals were counted with its first batch, and totals earn error budget. While sampling thresholds are low a token is small, so that much budget overflowed the token buckets, and was missing for the rest of the parcel.
That mechanism is inferred from the table. The first guess was that only an epoch's first parcels mattered, and the fourth row refuted it.

## Fix

`GatedEpoch.takeTotals` counts an even part of the totals for each 1,024 rows. They are exact again at the parcel's last row, and so at every seal.
The oracle found no wrong answer among the 488 of such an epoch. A warm epoch's reports fell from about 690 kB to 670.

`LiveLinkBenchmark` then ran 492 queries on real threads against the clock, in a cold JVM, at a load of 25 to 50. It ran three times each before and after this fix and its two neighbours.

| | first epoch, degraded | first epoch, millions dropped | calm epochs, in one run |
| --- | --- | --- | --- |
| before | 107, 187, 135 | 41, 52, 50 | 2.0 to 2.2 cores, no drop, at most 7 ms late |
| after | 28, 9, 1 | 51, 47, 37 | 1.7 to 2.2 cores, no drop, at most 7 ms late |

So a cold JVM on a full link still drops most of its first epoch, and degrades a few queries.

## Test

`GateTest.aParcelsTotalsAreCountedInStepWithItsRecords`.
