# Token buckets in place of count-min cells

**Outcome.** The mix's 420 sums need about 39,000 counters and 110 kB at a link of `dense`. They had overflowed at 61,500, and sent 270 to 370 kB. On flow records the gain is small, and overload is somewhat worse.
The prototype's 24,000 is missed: about 12,000 counters are buckets, 20,000 are entries, and 6,900 are fixed state.

All figures are single runs in virtual time, with seed 1, on which the constants were chosen. The 420 sums were installed whether they fitted or not, by a scratch harness around `PolicyRun` and `StandaloneSwitch` that is not in the repository.
"Needed" is the most counters in use after any eviction pass. The count-min filter is at `58b58999`.

## The problem

A count-min cell holds what was dropped, which takes up to 16 bits on a full link. Nearly all cells are just under the slack, so only the distance matters. [The proof](../docs/accuracy.md#sums) is one invariant.
The prototype knew each filter's volume in advance, had steady single packets, and shed no load. Most of the work was in doing without those.

## Exact keys

The prototype told keys apart by a 64-bit hash. With a million keys at each of 4,000 switches, the simple union bound on collisions is about 10⁻⁴, far above δ, and no answer could be exact.
Whole keys cost 8 bytes more for IPv4 and one multiplication an update, and spare hashing 12 or more shapes for every packet. Entries stay in two flat tables.
Each sum has its own array of buckets, since they are resized often. One flat array was not tried.

## What was tried on flow records

The busiest switch of `wide,switches=100`: kB an epoch, and the answers `ok` where not all 420 were.

| design | as admitted | twice that | three times |
| --- | ---: | ---: | ---: |
| count-min | 368 | 509 | 707 (418) |
| 4 bits, 1.9 buckets a token | 598 | 877 | not run |
| 4 bits, 2.8 | 495 | 797 | 1,016 (395) |
| 8 bits, 1.5 | 880 | 913 | 1,081 (387) |
| 8 bits, 2.5 | 465 | 589 | 1,012 (397) |
| lumps of slack ignored in sizing, finer early rounding; 4 bits, 2.4 | 563 | 648 | 1,031 (395) |
| the same; 8 bits, 2.2 | 394 | 500 | 1,026 (396) |
| **and a least pace of slack, and halving on degrading** (`d86f09d0`) | 379 | 506 | 669 |

- **Four bits are too few for flows.** A record that outweighs a full bucket needs an entry until the slack has grown by as much. So flows get 8 bits. To see the loser, make `ErrorBudget.hasSinglePackets` true.
- **Tokens must never stop.** Count-min had a third of its depth in reserve, and buckets have none. When a forecast rose at 3.3 s, an absolute threshold had spent its budget, every key took an entry, and the uplink was full within 200 ms.
  So `ErrorBudget.pacedSlack` spreads the budget expected at the close over the traffic until then, and keeps 0.6 of the mean pace within the envelope's budget.
- **A lump is wasted.** One pass that ran before the flow cache had told its progress granted all the slack at once. That switch sent 998 kB in 100 ms.

On `wide,switches=200` the fleet sends 9.4 MB for 10.1, and 16.6 for 19.7 at three times the traffic. **At ten times, 369 and 352 answers were `ok`, where count-min kept 374 and 378,** and one bound was 470 times too wide. That was not traced.

## Wrong guesses

- That deeper buckets could be fewer. Conservative update saves little when weights vary widely.
- That a fifth of the tokens refused means bursts. At an epoch's start it means heavy keys turning up. All buckets went deep, for 11,600 counters. Now the slack must first be 16 full buckets. What deepening gains on bursty packets has not been measured.
- That buckets should be sized for 0.7 of the mean supply. A head start inflates that mean: `dense` needed 53,100 counters for 38,500.

## What remains

A link that is a tenth short of counters fills its uplink, since heavy keys come straight back after an early report. `BudgetTransfer` was not measured again, and stays.
