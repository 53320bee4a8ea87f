# Does adapting pay?

## With the sieve and floors

`highwater lab study policies --workload wide,seed=1,switches=200 --epochs 2 --unchecked`, one run in virtual time, after
[light keys had been made cheaper](light-keys.md). Rows marked * are from a run with `--epochs 1`, shortly before.

| policy | `ok` of 420 | MB an epoch | kB, busiest switch |
| --- | --- | --- | --- |
| ours | 420 | 10.6 | 181 |
| without tuning from coordinators | 420 | 10.8 | 182 |
| without lending | 420 | 9.9 | 182 |
| without shared measurements | 420 | 21.7 | 562 |
| without the gate | 420 | 10.6 | 181 |
| local thresholds alone: no gate, floor or random rounding | 420 | 10.2 | 143 |
| without the sieve and floors: ours in the earlier table | 420 | 14.2 | 319 |
| probability alone * | 67 | 17.4 | 1,115 |
| the error dealt evenly over switches * | 274 | 11.0 | 1,068 |
| exact counting * | 287 | 47.8 | 1,077 |
| fixed local thresholds, shared memory * | 269 | 9.2 | 1,069 |
| thresholds that follow traffic, even split of memory * | 357 | 8.1 | 101 |
| fixed local thresholds, even split of memory | 330 | 5.4 | 200 |
| two rounds of polling (and 18 MB down) * | 420 | 4.4 | 33 |

The 420 now leave room to spare, so the ratio cannot pass 420 to 330. With more of the mix (`--queries 1000` and `2000`, `--epochs 1`), and still nothing refused:

| sums | ours `ok` | fixed thresholds and an even split | ratio |
| --- | --- | --- | --- |
| 420 | 420 | 330 | 1.27 |
| 840 | 840 | 557 | 1.51 |
| 1,680 | 809 | 859 | 0.94 |

- **Twice the queries is still missed, and so is half the bytes.** An even split confines an overload by construction, and answers the
  cheap half of any mix. Ours, given twice what it can hold, degrades about as many; in service admission would refuse those. The rival never had
  all of a mix `ok`, even of 21 sums.
- At 200 switches, tuning, lending and randomness now buy nothing. Lending still cost 15.9 MB in the second epoch, after a start
  in which the table overflowed. Randomness is for `kestrel`.
- Four rows that overload our own switch code are worse than in the earlier table: probability alone, the even dealing, exact counting, and
  fixed thresholds with shared memory. The cause was not traced. Take the better of the two figures as the rival's.

## Before the sieve

`highwater lab study policies --workload wide,seed=1,switches=200 --epochs 1`: one trace, the same
budgets, the 420 sums of the standard mix, with nothing refused. The oracle checked each policy's epoch.
Two of the 200 switches are busy. One run, in virtual time; bytes are reports alone.

| policy | `ok` of 420 | MB an epoch | kB, busiest switch | ms to drain |
| --- | --- | --- | --- | --- |
| ours | 420 | 14.2 | 319 | 794 |
| without tuning from coordinators | 411 | 12.0 | 1,086 | 731 |
| without lending | 395 | 9.5 | 321 | 611 |
| without shared measurements | 415 | 21.9 | 779 | 730 |
| without the gate | 420 | 14.3 | 330 | 778 |
| local thresholds alone | 420 | 17.3 | 286 | 990 |
| probability alone | 255 | 24.4 | 973 | 504 |
| the error dealt evenly over switches | 296 | 31.6 | 1,022 | 1,220 |
| exact counting | 385 | 64.0 | 1,060 | 1,444 |
| fixed local thresholds, shared memory | 305 | 36.6 | 1,005 | 1,424 |
| thresholds that follow traffic, even split of memory | 356 | 7.9 | 102 | 484 |
| fixed local thresholds, even split of memory | 332 | 5.4 | 197 | 929 |
| two rounds of polling (and 17 MB down) | 420 | 4.3 | 32 | 151 |
| uniform packet sampling, 1 in 86 (by its bound; not run) | 27 | 4.3 | 1,053 | |
| ours, on those 27 alone | 27 | 1.0 | 12 | 59 |

- Ours leaves no query degraded where fixed thresholds with an even split leave 88. That is 1.27 times the
  queries, **not the twice that was hoped for**, and it sends more bytes, since the even split drops what it
  cannot hold. Against fixed thresholds with shared memory it sends 39% of the bytes. Counting the first n
  queries that are all `ok`, or a larger mix, was not measured.
- Dealing the error by traffic matters most, then local thresholds, then lending. Lending costs half as many
  bytes again.
- The gate changes neither accuracy nor bytes here. It is there for the packet path's speed.
- Against packet sampling, on what that can answer, ours sends 24% of the bytes. The target is a fifth.

## Polling

The rival reports only keys above a coarse local threshold, and then asks every switch for the candidates.
Its bytes are worked out from what real meters kept; no second round is really sent. I expected it to lose,
and at 200 switches it sends 30% of our bytes upstream. It was given memory to keep one epoch while it counts
the next, which busy switches do not have, and the best threshold in hindsight. It cannot answer distinct
counts, which are what fills the uplink, and it puts a round trip to every switch between the close and the
answer. So streaming stays. Random rounding should gain on it as switches multiply, but 4,000 were not compared.

## Spread attacks

`highwater lab study attacks --workload wide,seed=1 --epochs 1 --unchecked`: 4,000 switches, one query at
a time, the attack's first epoch. No policy showed a decoy. Where the bound is wider than was asked, a key
counts as found only if its lower end reaches the band.

| attack | policy | found | epsilon | kB | kB, busiest switch |
| --- | --- | --- | --- | --- | --- |
| 0.05% of the threshold at each switch | ours | yes | 0.06 | 866 | 2 |
| | fixed, low enough for the bound | yes | 0.09 | 1,246 | 9 |
| | fixed at 0.1% of the threshold | no | 1.65 | 202 | 0 |
| | fixed at 1% | no | 5.9 | 154 | 0 |
| 0.05% of each switch's traffic | ours | yes | 0.22 | 4,267 | 5 |
| | fixed, low enough for the bound | yes | 0.23 | 7,964 | 62 |
| | fixed at 0.1% | yes | 2.95 | 1,826 | 14 |
| | fixed at 1% | no | 33 | 360 | 2 |
| a scanner that touches each switch once | ours | yes | 0.24 | 32,167 | 415 |
| | every pair, as any local threshold misses it | yes | 0.14 | 80,508 | 890 |
