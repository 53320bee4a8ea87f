# Light keys: a count-min filter, or sampling

**Outcome.** Three table entries in four were small keys on their way out. A busy switch now absorbs those in a count-min filter without keys, and a switch with little of the traffic samples them (sample and hold).
The standard mix's 420 sums then need about 41,000 counters at a busy switch, where they had needed more than all 64,000. **The aim of 30,000 is missed.**

Measured on a 32-core AMD EPYC VM shared with other work, in virtual time, seed 1, one run each. Figures for "a busy
switch" are of the mix's 420 sums at twice the traffic. They come from a scratch harness that is not in the repository: it ran
100 of `wide`'s switches or 16 of `kestrel`'s, each standing for 40 or 250, through the real meter, tuner and merger, with the
table's size capped by hand. `highwater lab study envelope --workload W` runs the whole thing, with admission and pairs.

## The problem

The sums had to fit about 30,000 counters, to leave room for distinct counts. Counting one busy switch exactly showed where
the counters went. With a local threshold d, a Misra-Gries table holds Σ min(1, v/d) entries, however often it is swept:

| d, as a multiple of εT × the switch's part | entries held | of them above d |
| --- | --- | --- |
| 1.2 (no budget transfer, as on `kestrel`) | 70,000 | 18,000 |
| 2.1 (`wide`, with its budget transfer) | 46,000 | 11,000 |
| 2.8 | 37,000 | 8,000 |

So three entries in four were light keys on their way out, and no tuning of d would do: light switches had nearly nothing left to lend.

## What was tried

| design | result |
| --- | --- |
| Misra-Gries, as it was (`1aeadbe`) | with all 64,000 counters, 210 kB on `wide` and 320 to 380 kB on `kestrel`, much of it early reports. With 30,000, 88 and 98 sums degraded |
| Eviction passes absorb light keys into one-byte cells with no keys | `wide` needs 43,000 in all and 140 kB; `kestrel` still 56,000 |
| The same, with more of the error budget for eviction passes and less caution about absolute thresholds | 37,000 and 49,000 |
| A quarter of the sampling threshold, and its part of the error given to thresholds | 2,000 to 4,000 fewer, for twice the eviction passes. Dropped: the packet path needs the sampling threshold |
| 1.2, 1.6 or 2.2 cells for each depth of light traffic | 40,600, 37,100, 36,900 on `wide`: flat from 1.6 on |
| **Eviction thresholds** where a switch has little of the traffic: sample and hold, at half the tilt | `kestrel` 39,000, and 38 million reports for the mergers where there were 53 |
| One-byte cells on `dense` (`4bda195`) | collapsed: 69 sums degraded, some 9,000 times too wide |
| **Cells of as many bits as the counts need**, always rounded up | `dense` 10 degraded with all 420 forced in; `wide` as before |
| Lenders keep 0.15 of their error budget, not 0.3 | 20 kB less from a busy switch, for 28% more reports. Dropped |
| **Borrowing only when the table would not fit without** | 200 `wide` switches: from 15.9 MB an epoch to 10.6, from the third epoch on |

The count-min filter is behind the table, not before it, since there it needed no change to a record's way. The packet path later
[absorbed new keys at once](packet-path.md).

An eviction threshold is applied in hundreds of eviction passes, and Hoeffding's bound would charge for each. But exp(tZ − K(ty)), with y the key's count
and K(x) = x − ln(1 + x), is an exact martingale under them, so only the last eviction threshold is paid for
([the proof](../docs/accuracy.md#sums)). That is what makes sampling beat slack on `kestrel`. On `wide`, 40 switches have half of
the traffic, errors have too few chances to cancel, and slack wins. Each switch chooses for each measurement.

Only reasoned about: one entry for bytes and packets, which would help the 30 unfiltered measurements alone; one sample of flows for
all keys, whose variance is a sampling threshold's and so needs about as many more samples as it shares; and last epoch's heavy keys as a
watch list, which would degrade the first epoch of every new attack.

## Where it stands

| busy switch | entries | cells, in counters | fixed state and room | in all | kB an epoch | admission reserves |
| --- | --- | --- | --- | --- | --- | --- |
| `wide` | 19,600 | 12,500 | about 9,000 | about 41,000 | 120 | about 41,000 |
| `kestrel` | 30,400 | 1,400 | about 9,000 | about 41,000 | 180 | about 41,000 |

**The aim of 30,000 is missed.** Below these sizes early reports cost 35 to 75 bytes a counter, where admission had assumed 4 to 17.

`highwater lab study envelope --workload wide,seed=1 --epochs 1 --unchecked`, on all 4,000 switches, at a commit where
admission took 350 of the 500:

| traffic | `ok` of 350 | not `ok` inside their envelope | busiest uplink, kB |
| --- | --- | --- | --- |
| as admitted | 349 | 0 | 543 |
| twice that | 350 | 0 | 994 |
| storm, tripled | 337, or 96.3% | 0 | 1,183 |
| storm, a fifth | 350 | 0 | 322 |

On `wide,seed=107,switches=25,load=0.25` the storm's epoch had 92.6% `ok`, with one sum degraded inside its envelope, and
96.4% with none in a later run, after the pair filter had been made smaller.

On real processes, `highwater lab bench storm-up --switches 100 --seed 1` passed twice with every answer of the storm's epoch `ok`.
That shows little: it had 5 shared cores, and the one busy switch was missing from answers in both runs.

Bytes against packet sampling were not measured again at 4,000 switches, and nothing here should have moved that 0.82 much: it is
light switches' reports, each a key of 3 to 16 bytes and a count. By my estimate, sorted keys, no count where it is 1, and error budget
lent the other way would together reach about 0.4, not 0.2. None was built. (That guess was wrong: [measured later](runs/against-packet-sampling.md#on-all-4000-switches), the ratio had fallen to 0.58.)

## What went wrong on the way

- **Tiny counts.** A cell of one byte counts in 255ths of the depth. On a full link a packet is far less, so each took a whole
  unit. I had rounded at random to avoid that, but every eviction pass paid for it, and the error budget ran out.
- **A count-min filter that grows stays as full as it was.** When waiting flows were released all at once, the depth was there before the
  traffic: a small count-min filter filled to the brim and was copied. That cost 400 kB of early reports. The depth now waits for the traffic. A
  filter whose traffic grows a hundredfold late in an epoch should still meet this; that was not tested. [It did.](#a-count-min-filter-that-clogged)
- **An endless eviction pass.** Degrading never shrank a count-min filter that had no light keys left. Now a degraded measurement can drop
  everything without one.
- **A switch that has just become busy** went on giving up budget until it next told its progress. It sent 870 kB in a storm's epoch,
  and 250 once it stopped at its first eviction pass.
- **Sums could not use their own claim on the uplink** for early reports, so the second epoch of a storm was worse than the first:
  18 degraded against 1. It was 1 after this and the changes to the count-min filter.

## `service-0` on `dense`

It was degraded inside its envelope in real runs. The old code does the same in virtual time, with the first 12 queries on two full
links, in their first epoch: the switch sends 1,008 kB where later epochs take 690, and then degrades both the distinct count and
`service-0`, the first and lowest of the mix's service thresholds. That is how a table that overflows behaves: early reports fill the uplink, and the
measurement furthest over its claim pays. What made it overflow was not isolated, nor why real runs had it in later epochs too. The present code keeps all 12
`ok` in each of four epochs, at 363 kB.

## A count-min filter that clogged

**Result.** This was why `lab bench dense-distinct --switches 6` [failed three times of three](packet-path.md#with-the-stricter-admission), and very likely what happened to `service-0` above. It now [passes three times of three](runs/distinct-counts-at-full-size.md).

Two real switches on 8 cores showed it too. In most epochs one sum held 19,000 entries where 2,155 were reserved, and its early reports took 200 to 300 kB. Then it was degraded. On six switches there is less room, so we infer that they also pushed out the distinct count.

A trace of that sum's filter showed cells that were 98% full, all through its growth from 117 cells to 2,032. The filter was sized as light traffic over maximum undercount, which is right only if the two rise together.
If the undercount comes first, the few cells of that moment fill to the top. Growing copies them, so the only room is what the undercount gains afterwards, and the size took no account of that. There were two ways for it to come first:

1. A twentieth of an absolute threshold's error budget is divided evenly, and is there before any traffic.
2. A heavy key earns error budget too. The benchmark plants one in each epoch's first millisecond, with about 4% of the bytes. **Runs in virtual time had no planted keys,** which is why they were all `ok`.

| on two real switches, `--seed 614168` | the sums' counters | their early reports, kB | answers `ok` |
| --- | --- | --- | ---: |
| before | 27,000 to 28,000: all there were | 100 to 305 | 99.4% |
| the undercount may not use the even share | 8,700 to 28,500 | 0 to 203 | 100% |
| **size the filter by the room above its cells** | 9,000 to 9,400 | 0 | not read; see the runs on six |

The second row fixed only the first way, and was taken out again. Now, once cells use 85% of their room, the filter takes their level as its baseline, and is sized by the light traffic and the undercount from there on.
That covers any reason for the undercount to run ahead. It changes sizes only, so the bound is as it was.

In 60 random bursts (0.3% to 60% of an epoch, at any time, on flat and skewed keys), 19 needed over 20,000 counters before. None now needs over 3,702. `EarlyErrorBudgetTest` has five such cases.

| the filter counts as clogged | result |
| --- | --- |
| at 70% | steady traffic sets it off, and a busy switch of `kestrel` sends 4% more |
| **at 85%** | no change on `wide` or `kestrel` |
| at 90% | two of the test's cases fail |
| when the waiting entries would not fit the usual size | the same as 85% in the 60 bursts, and no simpler |

**Wrong guesses.** That a switch which runs behind has less time to send: the failing epochs whose timing we read were sealed 2 ms after the close. And that an error budget shrinks when the coordinators' forecast rises: it never did in the traces.
