# What the coordinators' re-tuning gains

Switches derive their local thresholds from the network's traffic, which coordinators tell them during each epoch. That is the design's central idea, and had not been measured alone against fixed thresholds.

Each row is one run in virtual time at `ca2190d2`. `ok` is by each answer's stated bound; the oracle was not run.
*Fixed* thresholds are the highest that keep the bound, dealt evenly over the switches, and sized by the last epoch. They cannot answer a distinct count, so only the mix's 420 sums take part.

`highwater lab study policies --workload wide,switches=200,seed=3301 --policy ours,no-tuning,fixed --epochs 1 --unchecked`

| 200 switches | `ok` of 420 | MB an epoch | kB, busiest switch | counters needed there |
| --- | ---: | ---: | ---: | ---: |
| re-tuned | 420 | 9.4 | 289 | 54,000 |
| each switch follows only its own traffic | 420 | 10.1 | 261 | 56,500 |
| fixed thresholds | 305 | 8.7 | 1,002 | 63,400 |

Against fixed thresholds, ours keep 115 more answers `ok`, with under a third of the busiest uplink. But at this size nearly all of that comes from what a switch does alone, which includes random rounding. The coordinators' word saves 7% of the bytes.

## On 4,000 switches

The smaller a switch's part of the network, the more it gains by knowing the whole. These are calm epochs of 495 queries, distinct counts included, on seed 7. One switch in 100 of `kestrel` ran, and one in 7 of `wide`, as in `lab study storm --policy ours,no-tuning`.

| | thresholds | `ok` | MB an epoch | of sums | after the close | ms to the last seal |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `kestrel` | re-tuned | 495 | 494 | 258 | 101 | 362 |
| | by each switch's own traffic | 495 | 899 | 665 | 415 | 725 |
| `wide` | re-tuned | 495 | 188 | 141 | 73 | 315 |
| | by each switch's own traffic | 495 | 219 | 174 | 181 | 675 |

So on the customer's network, re-tuning saves 45% of all bytes and three quarters of those that answers wait for. In calm traffic it gains no query.
Fixed thresholds were not run at this size, and admission was not refitted for either baseline.
