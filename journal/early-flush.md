# Less to do just after the close

**Outcome.** A large fleet sends most of its sums shortly before the epoch ends, and starts on the next epoch a little later. On `wide` the median wait fell from 486 to 221 ms, for a fifth more bytes.
Before that, 4,000 switches had to fit on one machine at all. The figures are of the relay design, which has since been [replaced](store-then-ask.md); the early flush remains.

The parts, in the order of the work:

1. [Fitting `wide` on one machine](#fitting-wide-on-one-machine)
2. [The close: less to do in the first quarter of a second](#the-close-less-to-do-in-the-first-quarter-of-a-second)

## Fitting `wide` on one machine

### The problem

With 430 to 500 queries, 4,000 switches, their generators and 3 coordinators collapsed on an otherwise idle 32-core AMD EPYC VM:
most answers had no contributor. `highwater lab bench --headroom 1 --epochs 12 --warm-up 6` showed it, with each thread's CPU time
from `/proc` and a flight recording of one process of each kind. One run each.

| cause | evidence | change |
| --- | --- | --- |
| Sixteen JVMs compiled the same code | each compiler thread had used 51 s in the first two minutes, and was still at it | four processes of 1,000 switches |
| A fleet that is behind had no sampling thresholds | a switch told its progress only once it had caught up, so nobody's sampling thresholds rose, and a record cost 1.7 µs, two thirds of it in the table of sums | progress goes out while behind; a switch that opens an epoch a second late presumes a fifth of the last epoch's traffic |
| Coordinators' heaps grew inside pauses | collector threads had spent 74 s in the kernel, touching new pages; the leader lost its term | the lab lets a large heap grow only for want of room |

| | before | after |
| --- | --- | --- |
| admitted | 430 | 442 |
| switches contributing | 0.6% | 97.6%; 100% in the last epochs |
| switch CPU an epoch | 135 s, all that they could get | 90 s; 75 s in the last epoch |
| a coordinator's resident memory | 10.8 GB | 4.9 GB |

The three changes were made together, so their parts are not known.

### Wrong guess

Coordinators already sent a late switch the tuning of its own epoch, and I took that for enough. It is, for one late switch. When all are
late, there is nothing to make the tuning from.

Presuming a fifth can be wrong: a late switch whose network's traffic has just fallen further samples too coarsely, and the answer is
degraded and says so. A switch that is on time presumes nothing.

### What is left

Over 300 epochs at `26e776e` the median wait was 486 ms, but the p99 1,778. The slow epochs come in stretches, in which the same work takes a fifth more CPU and a
busy switch runs into the cutoff. That was [traced later](#the-close-less-to-do-in-the-first-quarter-of-a-second) to a thread with two busy switches. A storm of three times the traffic is more than the
machine can measure in time.

## The close: less to do in the first quarter of a second

Measured on an idle 32-core AMD EPYC VM, one run each, with
`highwater lab bench --seed 7 --epochs 14 --warm-up 14 --dead-share 0.01`. Each thread's CPU time was read from `/proc` every 50 ms and
added up by the time in the epoch, and async-profiler sampled one process of each kind. Over [300 epochs](runs/results-after-the-rewrite.md#the-two-main-runs) the result was 153 ms at the median, and 249 at p99.

### The problem

On `wide` the median wait was 486 ms, and the p99 1,778. On `kestrel` they were 1,027 and 1,878. An answer waits for the slowest switch and then for the merging,
so we looked at who had the cores in that time. Nearly all 32 were busy from the close until the answers, and half of that was not the close's work. After the first step below, it was:

| in the first 250 ms | CPU of all switches |
| --- | ---: |
| the next epoch's records, while its sampling thresholds are still low | 2.5 s |
| rounding and encoding the sums, from tables that had left the cache | 2.1 s |
| all else | 0.9 s |

The slow epochs had a cause of their own. Each process dealt 10 busy switches to 9 threads, so one thread had two, and with its 110 light switches some 3.3 s of work in every 5, by
our estimate. A fifth more, on a shared host, is enough to put it behind at the close.

### What was tried

| step | admitted | wait: p50, p99 | switch CPU an epoch | upstream an epoch |
| --- | ---: | ---: | ---: | ---: |
| before (`748c5cc`, 300 epochs, another seed) | 476 | 486, 1,778 ms | 77 s | 158 MB |
| two threads a core, dealt by id; one pass over the table at the close; merging while the last switches are awaited; light switches open the next epoch later | 496 | 439, 523 | 74 | 153 |
| the next epoch waits 260 ms, not 60 (`0c6d843`) | 496 | 264, 357 | 74 | 152 |
| **sums flushed early** (`3d0ca1f`) | 497 | **221, 253** | 79 | 183 |

Work on the packet path and on admission landed between the rows, so the columns for admission and CPU are not these steps' doing alone. A p99 of 14 epochs is about their maximum.

The wait before the next epoch is only an order of work: no record is skipped, and a live source, whose queue is short, still waits 60 ms. It matters where switches share
cores, as they do in every lab, and would do little on a switch that has its own.

### Early flushes

A sum's reports all left at the close, since only then is its error budget known. Five reports in six are a count of 1: a light key that rounding at random lifted. Such errors add as
squares. So rounding at 85% of the epoch, and the rest again at the close, does not cost twice the reports. From one switch in virtual time, in kB, by a scratch harness around `lab.micro.LoneSwitch`:

| when, and for what part of the error budget | `kestrel`: at the close, in all | a light switch of `wide` |
| --- | ---: | ---: |
| never | 59, 167 | 22, 27 |
| 4.2 s, 0.8 | 42, 170 | 13, 32 |
| 4.2 s, 0.96 | 26, 179 | 11, 33 |
| 4.5 s, 0.9 | 21, 176 | 10, 32 |
| **3.85 to 4.55 s, 0.96, and sampled sums too** | 26, 182 | 14, 31 |

The times are spread, or 4,000 switches would only move their burst. A switch that has sent much goes first, so that the sliding second is clear at the close. It needs no new proof:
it is the early report that a full table already made.

**This is a trade.** It costs `wide` a fifth more bytes and 6% more coordinator CPU, for 43 ms at the median and 100 ms at the tail. We took it because the wait is what is asked for,
and because on `kestrel` the closing bytes are what coordinators spend the wait copying. It is left out where the fleet's burst would be under 50 MB, and at a switch whose uplink has no room. `0c6d843` is the design without it.

Only reasoned about:

- **Whole quanta early, keeping the remainder.** It has no error at all. But under Zipf's law about half of the keys cross another quantum in the last 15% of the epoch, and are sent twice.
- **One coin for both parts,** which makes them a single rounding: a sixth more reports, not a third. But what is sent early would then depend on a coin whose step is not over, and
  through the uplink so would the table. The proof does not allow that.

It also took the bytes against packet sampling from 0.58 to 0.65, together with the other changes of that time. And one machine that is [out of processor time](runs/scenarios.md), as in a storm,
now does worse than before. We did not separate which change did that.

### Counts of 1 are left out

That took back part of the bytes: a light switch's sums fell from 22.9 to 20.6 kB in the same harness, with other changes to the switch in between. Sorting keys to share their prefixes was not built. We estimate another 14%, for a sort in the wait.

### Wrong guesses

- **That the seal cost 3 ms a switch.** So said a flight recording, mostly in the random generator, and we suspected false sharing. But attaching the recorder with `jcmd` set the compilers
  to work again and made the next epochs up to 3 s late, on an idle machine. It was measuring itself. A sampler that changes no class says 0.6 ms, though that was after the second pass had gone.
- **That the heap's growth to 10 GB made the slow epochs.** They came and went at a steady 10.5 GB.
- **That light switches were the ones to hold back.** With only them opening later, the median did not move: the 40 busy ones had half of the traffic, and low sampling thresholds.
- **That 0.8 of the error budget would do for the early flush.** Eviction thresholds had spent 0.95 already, so most of `kestrel`'s sums were passed over.
