# What a sampled pair costs

## The first problem

"Over 2,000 destinations" at epsilon 0.25 reports a third of all pairs. The first encoding was the key and a
four-byte coupon: 8 bytes for IPv4 and 20 for IPv6, nearly 10 on average. Admission refused the query on
`wide`, because with headroom it needed 1,301,828 bytes an epoch from a busy switch that has 1,060,000.

## Options

| option | verdict |
| --- | --- |
| send a fingerprint of the key | rejected on paper: two keys at 0.6 T that collide make a wrong answer, far more often than delta |
| a floating-point coupon of two bytes | not built: one byte less again, for a new estimator |
| **three-byte coupons** | needed a better bound, below |
| **sort a batch by key, write each key once, and only the bytes that differ from the last** | costs 2,048 counters and a sort |

With 24 bits, a key with 10 million items repeats a quarter of its coupons. The first bound treated every
repeat as a possible loss, so intervals for such keys would have been too wide to be `ok`. Seeing the coupons as
balls in bins removes that bias, and `DistinctBound` now takes the tighter of the two views.

While proving that, we found a flaw in the merger. It stored `coupon XOR hash(key)`, so two keys whose hashes
differ only in the low 24 bits would lose *many* pairs to each other, not one. It is a 1 in 10¹² event for two
given keys, but there are millions of keys. It now stores a proper hash of both.

Grouping also made merging cheaper: a key is looked up once for up to 16 coupons.

## Measured

On the busiest switch of `wide` and of `kestrel`, two seeds each, a sampled pair now takes 5.4 to 6.0 bytes, resends
included. That query is 390 to 500 kB of an epoch's 1,060, all the mix's distinct counts are 820 to 880 kB, and the
whole mix is 940 to 1,040 kB. So the mix fits a busy switch, but with no headroom at all.

We expected thinning a switch's heaviest sources to be the next halving. Counting the generated traffic first showed
that it would save 1 to 3%: a busy switch has 60,000 to 70,000 sources, and hardly any reaches enough destinations
*there*. It was not built.

## The second problem: twice the traffic

Admission reserves twice the traffic. At that, the mix's 80 distinct counts sampled 327,000 pairs an epoch at the
busiest switch of `wide,seed=1`: by arithmetic, 2.0 MB and 55,000 counters of duplicate filter. (An earlier version of this
page said 365,000, having counted a shared measurement once for each query.) The traffic was generated, the machine a 32-core AMD EPYC VM, and the
counting programs are not in the repository. All figures below are for that
switch at twice its load, one run each, counted and not timed.

| step | pairs sampled | bits a pair | pairs a counter |
| --- | --- | --- | --- |
| before | 327,000 | about 50 (estimated) | 6 |
| a tighter bound: the union over the pairs there are, not 2³¹ records; a binomial's real tail, not Chernoff's | 246,000 | | |
| one sorted pack for all measurements, bit by bit, with Huffman codes; the home coordinator unpacks it | | 40.4 | |
| floating-point coupons of about 16 bits, with a bound that counts collisions | 247,000 | 35.2 | |
| Bloom blocks of 512 bits, not 64 | | | 7.2 |
| **now** | **247,000** | **35.2** (1.08 MB) | **7.2** (34,000 counters) |

So the bytes are down by about 45%, and it still does not fit: the sums need their part too. I had estimated 31 bits for the pack
before coupons were shortened. Counting its parts, with each query taken as a measurement, showed why not: 17.5 bits of coupon, 7.2 for the IPv6 keys of one flow
in seven, 7.1 for the other keys, 5.1 to name the measurement. Each doubling of the pack saves only 1.5 bits.

Short coupons looked worthless at first. With the old bound, each bit saved was paid back in a higher probability, since it
took collisions as absent on one side and at their worst on the other. De-Poissonising the usual way lost a factor
√(2πn), a fifth of the exponent. What worked was to notice that the pairs which are *not* sampled smooth the total, and
give that factor back ([accuracy](../docs/accuracy.md)). The probability for "over 2,000 destinations" stayed at 0.279.

The first version of the bound on the number of pairs went wrong when a hostile switch declared 2⁶³ reports: a chance
passed 1, and an honest key was hidden. `ExtremeFiguresTest` caught it before it was merged.

### The duplicate filter

Reports sent, as a multiple of the different pairs, for a filter that is too small:

| counters | Bloom, 64-bit blocks | 7 fingerprints of 9 bits, least recently used | the same, one entry for measurements that share a pair |
| --- | --- | --- | --- |
| 16,000 | 1.55 | 1.37 | 1.31 |
| 24,000 | 1.28 | 1.18 | 1.14 |
| 32,000 | 1.10 | 1.08 | 1.07 |
| 40,000 | 1.00 | 1.04 | 1.04 |
| `dense` at 1.25 times, 24,000 | 1.17 | 1.79 | 1.81 |

Fingerprints fail more gently, but they forget before they are full, and on a full link each forgotten pair comes back 60
times. Larger Bloom blocks gain about as much and lose nothing there. Sharing entries would save 14% of the filter, and
was left out for what it would cost each record.

### Who gets the counters, and who gives way

The sums need 42,000 of a busy switch's counters, and each one that they lack costs 35 to 75 bytes. One that the filter lacks costs
about 26, by arithmetic on the table above. I first gave the filter 42% of the pool. On real processes a busy switch then sent some 430 kB beside its pairs,
and 15 to 20 sums were degraded in each of the last epochs; the filter is the likely cause, but the sums changed at the same time. It now gets 30%, and admission books the resends.

Admission's estimates lost more than any encoding had gained. It put the 80 counts at 2.3 MB for about 1.1: it took keys to repeat as
seldom within one switch as across the network (47 bits a pair), and counted each flow as a pair. It now says 1.4 MB before resends.

In a storm some count must be coarsened. Answers `ok` of 479 in the storm's epoch (`wide,seed=2`, three times the traffic, virtual time):

| rule | `ok` | |
| --- | --- | --- |
| halve whichever sends most, once the backlog passes the others' claims | 457 of 478 (seed 1) | also halved "over 2,000 destinations" *inside* its envelope, on the last close's backlog |
| spare those inside their envelope until half the uplink's time is gone | 449 | the culprit had burnt 400 kB by then |
| step in earlier against any count beyond its envelope | 419 | it slaughtered small counts whose envelopes were merely low |
| and only where that saves 8 kB | 472 | left up to 130 kB at the close under an even overload, and could not tell a burst from a storm |
| **only one that has used half its envelope and is a fair part of the excess** | **471** | `PairThrottleTest` passes unchanged |

The fault campaign then found what virtual time had not: with a backlog left by a fault, a storm's first batches are judged before any count
has used half its envelope, and 44 answers inside their envelope were coarsened to nothing. The counts furthest inside now keep 40% of the
uplink whatever the backlog. `PairThrottleTest` has that case, and failed before. My first mend spared them all or none, and failed it too.

### Only reasoned about

| idea | why not |
| --- | --- |
| drop each key's first pair against a declared slack | halves the bytes on `wide`, but a switch must then never forget a key: about 57,000 counters. On `kestrel` too many switches are busy |
| send a position in a shared bitmap, and the key only now and then | about 26 bits, but a merger would probe thousands of cells for each of 100,000 candidates |
| fingerprints for IPv6 keys | they need about 60 bits, and naming the keys takes back the rest |
| a union over the keys that are really near the threshold | 6% fewer pairs, and `ok` would then depend on more than the envelope states |
| thin keys that the network already knows to be large | 4% of the bytes: their pairs are the cheap ones |
