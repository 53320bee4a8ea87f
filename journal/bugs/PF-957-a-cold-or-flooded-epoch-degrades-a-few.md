# PF-957. A full link's cold or flooded epoch sometimes degrades a few queries inside their envelopes

**Open.** Up to 14 of 492 queries were degraded inside their envelopes in a replayed full link's first epoch, and up to 2 in a flood of one second. Both happen in some runs only.

## How it showed

The author of [the start's price](../pricing-the-start.md) saw 0 to 14 in a cold epoch, behind a prototype of the gate. A model that had not written the code ran `carrier,seed=90417` again, in virtual time. "Degraded" is the switch's own verdict.

| run | degraded inside | uplink |
| --- | ---: | ---: |
| `FullLinkBenchmark`, first epoch, at `2fe60105` | 25 degraded in all | 1,139 kB |
| the same at `fe7f289c` | 0 | 859 kB |
| a cold epoch with no gate, with a parcel for each batch, or with [PF-951](PF-951-a-parcels-totals-came-too-soon.md) fixed, in eight runs | 0 | 753 to 773 kB |
| three epochs in a row with a SYN flood of one second, before that fix | 0, 4 and 2 | 817 to 822 kB |
| the same after it, with every shape hashed | 0, 0 and 2 | 774 to 809 kB |

## Cause

The cold epoch's did not recur. The prototype gave the meter a whole millisecond's totals ahead of its packets, which is the cause of PF-951, and its degraded runs also had large reports, of about 1,100 kB. So it was probably the harness's own, but that is not proven.
The flood's cause was not looked for.

## Test

None.
