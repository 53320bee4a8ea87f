# Error as a budget that switches earn

**Outcome.** Each switch may add error to a sum in proportion to the traffic that it has seen itself, so the errors add up to the promised bound wherever traffic enters, and no forecast is needed.
On 200 switches this kept all 420 sums of the standard mix `ok`, where fixed thresholds with an even split of memory kept 330. That is 1.27 times as many, **not the twice that we hoped for**, and it sends more bytes.
The price is processor time early in each epoch.

The parts, in the order of the work:

1. [The design](#the-design)
2. [Does adapting pay?](#does-adapting-pay)

## The design

### The problem

A share's threshold is known only when the epoch has closed, but switches must drop and round counts
long before. The starting design has coordinators send each switch a threshold and a probability for each
measurement, from the last epoch's traffic. That is 2 million figures an epoch, and they are wrong after a
surge, a collapse, an idle start or a change of entry points, which are just the moments that matter.
Promise 5 allows no degraded answer *below* the envelope, so a collapse must be survived too.

### Options

Only the last was built as the product. The others were compared on paper first, and the simple ones
later in the [policy simulator](#does-adapting-pay).

| option | for "above 1% of bytes" at 0.1, over 4,000 switches | why not |
| --- | --- | --- |
| sample with one quantum, from a forecast | about 430,000 reports | a fall to a fifth widens the bound by √5; a customer at 3 switches takes half their uplinks |
| Misra-Gries everywhere | 500 counters and up to 2 million reports | needs no forecast, but errors add up instead of cancelling |
| count exactly, and round each key once at the close | at most 150,000 reports, if the quantum goes with √(own traffic × total) | busy switches cannot count exactly |
| **let each switch blend the last two** | | |

The blend seemed to need a global decision, because the bound has a square root in it: slack + √(variance).
But a Chernoff bound at a *fixed* tilt is linear in both. A linear budget can be dealt out in proportion
to each switch's own traffic, which adds up to the whole wherever traffic enters. So a switch earns error budget
as packets arrive, and spends it on whichever buys the coarser count. A customer at three switches gets
deterministic rounding, and one at 4,000 gets random rounding, with nobody deciding so.

All that coordinators need to send is a *lower bound* on this epoch's traffic so far, which prices the
variance. It is one message of about a kilobyte, the same for every switch. Being a lower bound, it cannot be
wrong, only old. It leaves out the largest switch, so that it stays true when any one switch dies.

The same idea shares memory. There is one table for all sums. An eviction pass takes each measurement's affordable
threshold off its counts, and whatever survives keeps its counter. No allocator has to guess.

[docs/accuracy.md](../docs/accuracy.md) has the proof.

### What it costs

**Processor time early in each epoch.** The sampling threshold that spares most records a table update also follows the
lower bound, so it is wide open until the first tuning arrives. On a `kestrel` switch we counted 5.0 table
updates a record, 3.3 of them in the first second. A forecast would remove most of those. We kept the
guarantee and took the cost: see [the packet path](packet-path.md).

### Wrong guesses

- That a union over the key space would do. It makes the logarithm in the bound about 37 instead of 21. Giving
  each key a share of delta in proportion to its own value removed that, and is simpler to prove.
- That the same constants would serve every delta. At delta 0.5 the first test failed: the bound for a key of
  one byte swamped the threshold. The tilt is now planned for a delta no looser than about e⁻¹¹.
- That the mix would fit as it stood. It did not on `wide`'s busy switches, where about 400 of 500 answers were
  `ok`. Cheaper pairs, and transferring light switches' error budget to busy ones, [narrowed the gap](admission-cost-model.md) but did not close it.

## Does adapting pay?

### With the count-min filter and eviction thresholds

`highwater lab study policies --workload wide,seed=1,switches=200 --epochs 2 --unchecked`, one run in virtual time, after
[light keys had been made cheaper](light-keys.md). Rows marked * are from a run with `--epochs 1`, shortly before.

| policy | `ok` of 420 | MB an epoch | kB, busiest switch |
| --- | --- | --- | --- |
| ours | 420 | 10.6 | 181 |
| without tuning from coordinators | 420 | 10.8 | 182 |
| without budget transfer | 420 | 9.9 | 182 |
| without shared measurements | 420 | 21.7 | 562 |
| without record sampling | 420 | 10.6 | 181 |
| local thresholds alone: no sampling threshold, eviction threshold or random rounding | 420 | 10.2 | 143 |
| without the count-min filter and eviction thresholds: ours in the earlier table | 420 | 14.2 | 319 |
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
- At 200 switches, tuning, budget transfer and randomness now buy nothing. Budget transfer still cost 15.9 MB in the second epoch, after a start
  in which the table overflowed. Randomness is for `kestrel`.
- Four rows that overload our own switch code are worse than in the earlier table: probability alone, the even dealing, exact counting, and
  fixed thresholds with shared memory. The cause was not traced. Take the better of the two figures as the rival's.

### Before the count-min filter

`highwater lab study policies --workload wide,seed=1,switches=200 --epochs 1`: one trace, the same
budgets, the 420 sums of the standard mix, with nothing refused. The oracle checked each policy's epoch.
Two of the 200 switches are busy. One run, in virtual time; bytes are reports alone.

| policy | `ok` of 420 | MB an epoch | kB, busiest switch | ms to drain |
| --- | --- | --- | --- | --- |
| ours | 420 | 14.2 | 319 | 794 |
| without tuning from coordinators | 411 | 12.0 | 1,086 | 731 |
| without budget transfer | 395 | 9.5 | 321 | 611 |
| without shared measurements | 415 | 21.9 | 779 | 730 |
| without record sampling | 420 | 14.3 | 330 | 778 |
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
- Dealing the error by traffic matters most, then local thresholds, then budget transfer. Budget transfer costs half as many
  bytes again.
- The sampling threshold changes neither accuracy nor bytes here. It is there for the packet path's speed.
- Against packet sampling, on what that can answer, ours sends 24% of the bytes. The target is a fifth.

### Polling

The rival reports only keys above a coarse local threshold, and then asks every switch for the candidates.
Its bytes are worked out from what real meters kept; no second round is really sent. I expected it to lose,
and at 200 switches it sends 30% of our bytes upstream. It was given memory to keep one epoch while it counts
the next, which busy switches do not have, and the best threshold in hindsight. It cannot answer distinct
counts, which are what fills the uplink, and it puts a round trip to every switch between the close and the
answer. So streaming stays. Random rounding should gain on it as switches multiply, but 4,000 were not compared.

### Spread attacks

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
