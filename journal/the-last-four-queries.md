# The last four queries on `wide` and `kestrel`

**Outcome: missed.** Admission takes 497 and 496 at seed 1, where it took 495 and 487. What refuses the rest is real: all 500 at twice the traffic fill the busiest uplink.

All 500 were forced onto a sampled fleet in virtual time, at twice the traffic. These are single runs.

| the busiest switch | reserved, kB | sent in the plan's first epoch | in its second |
| --- | ---: | --- | --- |
| `wide` | 1,106 | 1,084, with 5 measurements degraded | 1,001 |
| `kestrel` | 1,021, and 50 more in place of counters | 1,031 | 967 |

The admitted 497 and 496 degraded nothing there, with 990 and 875 kB at most.
An uplink carries 1,000 kB, of which 40 are kept for cheap queries. So a looser price would only degrade answers inside their envelopes. The refused queries are two to four distinct counts of 3 to 9% each.

## What was tried

A pair on `wide` takes 32 bits: about 14 for its coupon, 12 for its key and 5 to name its count.

| change | gain | kept |
| --- | --- | --- |
| On a full uplink, large counts cover 1.15 times their envelopes, not 2 to 2.8. A storm thins them anyway | 2% of the bytes | yes |
| Nearly the busiest switches are priced in groups of 7, not 31. A group was charged for all its members' customers | about 3 queries on `kestrel`, with the row above | yes |
| A count of up to 3% of an uplink may take a fifth of what is free | 1 query on `wide` | yes |
| The same up to 6% | `kestrel` falls to 492 | no |
| Coupons with 12 bits of mantissa, not 14 | 2.4% on `wide` and 3% on `kestrel`, since the sample grows by 3% | no: it needs a fourth kind of sampling |
| A packer of 8,192 pairs, with no counters charged | 7% of the pairs' bytes | no: there are no such counters |
| Runs of a quarter of the packer; IPv6 keys in 60% of it | 0%; −1% | no |

## What might reach 500

It takes about a tenth fewer bytes, and on `wide` a price within 3% of the truth. By arithmetic, these three together would do:

- Sort a block of sums, and send differences of keys: 30 kB on `wide`, and 70 on `kestrel`.
- Let a waiting key hold three coupons in its one counter: 4%.
- The 12-bit coupons.

Having only the 40 busy switches withhold first reports would halve some counts' bytes, but their filters would take 1.8 times the counters, which costs the sums nearly as much.
