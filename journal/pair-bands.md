# Pairs that were sent only to be discarded

## The problem

In a tenfold storm's first epoch on `kestrel`, switches sent 227 million pairs, of which 5 million were below their final cut. "Over 2,000 destinations" alone sent 162 million, and ended at 1/10,600 of its planned probability.
Printing each count's levels showed three causes.

1. No count may be thinned until it has passed its envelope. By then the busiest switch had filled its uplink for the rest of the epoch, with frames that could not be withdrawn. All later pairs had to fit into almost nothing.
2. Beyond that limit a last resort halved *every* count with each 4 kB, so 59 counts were thinned.
3. The tuner charged what was already spent against the merge budget, so its late cuts were deep too.

The merge uses the lowest cut of any switch, so one switch's deep cut discards what 4,000 have sent.

## Options

| option | verdict |
| --- | --- |
| Thin on a forecast, before the envelope is passed | Breaks promise 5 when a burst stops. Doing so only after a storm's epoch was [Q-9](bugs/Q-9-fallen-traffic-is-degraded.md) |
| Queue encoded packs, and filter them by the new cut on their way out | Written, and dropped unrun. It reads the send buffer, which makes that a sample of 2.5 MB outside the counters |
| **Pack by (count, octave of the hash), send the lowest first, and discard whole packs by their labels** | Chosen. A wrong guess costs bytes, and never lowers a cut |
| Do that always | A key is then written once for each band. In a tripled storm a pair took 4.2 bytes for 3.6 |
| Do it from four times the last epoch's pairs | My first choice, since a sample of `kestrel` passed its envelopes only after 4.4 s of a tripled storm. That sample lacked the busiest switches, which pass theirs after 3.3 s. **From 2.5 times,** after a storm's epoch, or when the uplink cannot keep up |
| Bands of at least 192, 64 or 32 pairs | They take 13, 20 and 27% more bytes. Tenfold `wide` then had 325, 378 and 380 answers `ok`, and tripled `wide` 444, 441 and 430 (one switch in 77). **So the size falls with the overload** |
| Lower a cut by whole octaves while bands wait | One switch ended at half of the cut that the fleet followed, which discarded 44% of a test's pairs. Dropped |
| Count a degraded count 16 times, not 4 | From 1 fewer to 9 more `ok`, and coarser answers. Dropped |
| Judge a new count by the last epoch | Its first epoch took 900 kB for 742. Its reservation is now no surge |
| Halvings, with a grace for bystanders, when a burst defeats the forecast | Replaced. **Without room nothing is packed,** and the packer keeps a sample of a fixed size, from which floods are dropped first. That cured [S-7](bugs/S-7-burst-before-the-close.md) |

`PairThrottle` now has one order of shedding, one forecast and one backstop, applied alike to bytes and to decoded words.

## What is left for after the close

With real coordinators, the busiest switches of a tripled `kestrel` still sealed 1.4 s after the close, which leaves no time for a failover.

| option | result |
| --- | --- |
| Limit everything to 64 kB after the close, for 225 | `wide` (seed 19) admits 226 queries, for 494. Rejected; it is one constant, `Budgets.CLOSING_BYTES` |
| Give only the counts beyond their envelope 64 kB | Costs no query. Against 225 kB for counts that are still `ok`, ten epochs had from 27 fewer to 33 more `ok`, which is noise. But the sums' closing reports came on top, and seals took up to 1,035 ms |
| **Also thin the counts that are degraded anyway, until the sums' closing reports would fit before the close;** and let the sums report early beside what pairs will really send | 60 to 93 kB are made at the close, and seals take at most 470 ms. The degraded count gets about 1.4 times the epsilon |
| Apply that to every small lateness | The cut crept down by 40% in the last 700 ms. It now has a margin |

In a tenfold storm the busiest seals still take 0.85 to 1 s, since the sums close with about 200 kB.

## Results

Real meters and the tuner ran in virtual time, on one switch in 7 of `wide` and one in 50 or 200 of `kestrel`, with 495 queries. Seed 7 is also the one that the constants were chosen on, and each figure is one run.
`ok` is computed from what switches declare, so it ignores the limit on listed keys. Cells have the storm's first epoch, and then its second. "Before" is `daf08ce4`.

| | code | `ok` | million pairs sent | of those below their final cut |
| --- | --- | --- | --- | --- |
| tenfold `kestrel`, one in 50 (70 million when calm) | before | 377; 407 | 227; 87 | 5; 24 |
| | the first bands alone | 408; 413 | 100; 78 | 50; 49 |
| tripled `wide` (8 million when calm) | before | 400; 468 | 22; 12 | 5; 7 |
| | bands alone (`53e4f573`) | 465; 465 | 19; 19 | 15; 13 |
| | all of it, with token buckets (`ca2190d2`) | 480; 480 | 18; 17 | 12; 12 |
| tenfold `wide` | before | 287; 375 | 27; 10 | 0.2; 1.4 |
| | bands alone | 335; 310 | 13; 11 | 2.7; 0.4 |
| | with small bands and token buckets (`6be62c30`) | 381; **330** | 13; 12 | 4.9; 2.5 |
| tripled `kestrel`, one in 50 | before | 494; 494 | 195; 114 | 52; 69 |
| the same, one in 200 and the three busiest | `ca2190d2` | not comparable | 116; **133** | 61; 70 |

## What is still missed

- **About half of a storm's pairs are still discarded,** and more on tenfold `wide`. Bands leave at the usual pace until the envelope is passed, and counts too small for a band cannot be withdrawn.
- **A storm's later epochs cost what its first does,** which is the price of Q-9's fix. Tenfold `wide` has 67% `ok` in its second, where it had 76%.
- At the busiest switches, the sums report 200 to 440 kB in the first 500 ms of a storm's epoch. That is now the largest waste of their uplink.
- A degraded count can be very coarse: 1/1,000 of its probability in a tenfold storm. That is what keeps the smaller ones `ok`.
