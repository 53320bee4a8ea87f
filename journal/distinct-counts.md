# What a distinct count costs the uplink

**Outcome.** A sampled pair took nearly 10 bytes, and now takes 27 to 30 bits on a full uplink: pairs are sorted, keys are sent as gaps, and the item is a 16-bit hash. The duplicate filter loses exactly a quarter of new pairs, which the bound allows for, and needs under half of the counters.
"Over 2,000 destinations" then fits a full link at an epsilon of 0.25. Distinct counts are still most of a busy uplink, and **the whole mix still does not fit `wide` at twice the traffic.** A middle step, on what a full filter should do, is [with the cost model](admission-cost-model.md#a-full-filter-should-stop).

The parts, in the order of the work:

1. [What a sampled pair costs](#what-a-sampled-pair-costs)
2. [Cheaper distinct counts](#cheaper-distinct-counts)
3. [Another seventh](#another-seventh)

## What a sampled pair costs

### The first problem

"Over 2,000 destinations" at epsilon 0.25 reports a third of all pairs. The first encoding was the key and a
four-byte coupon: 8 bytes for IPv4 and 20 for IPv6, nearly 10 on average. Admission refused the query on
`wide`, because with headroom it needed 1,301,828 bytes an epoch from a busy switch that has 1,060,000.

### Options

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

### Measured

On the busiest switch of `wide` and of `kestrel`, two seeds each, a sampled pair now takes 5.4 to 6.0 bytes, resends
included. That query is 390 to 500 kB of an epoch's 1,060, all the mix's distinct counts are 820 to 880 kB, and the
whole mix is 940 to 1,040 kB. So the mix fits a busy switch, but with no headroom at all.

We expected thinning a switch's heaviest sources to be the next halving. Counting the generated traffic first showed
that it would save 1 to 3%: a busy switch has 60,000 to 70,000 sources, and hardly any reaches enough destinations
*there*. It was not built.

### The second problem: twice the traffic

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

#### The duplicate filter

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

#### Who gets the counters, and who gives way

The sums need 42,000 of a busy switch's counters, and each one that they lack costs 35 to 75 bytes. One that the filter lacks costs
about 26, by arithmetic on the table above. I first gave the filter 42% of the pool. On real processes a busy switch then sent some 430 kB beside its pairs,
and 15 to 20 sums were degraded in each of the last epochs; the filter is the likely cause, but the sums changed at the same time. It now gets 30%, and admission books the resends.

Admission's estimates lost more than any encoding had gained. It put the 80 counts at 2.3 MB for about 1.1: it took keys to repeat as
seldom within one switch as across the network (47 bits a pair), and counted each flow as a pair. It now says 1.4 MB before resends.

In a storm some count must be degraded. Answers `ok` of 479 in the storm's epoch (`wide,seed=2`, three times the traffic, virtual time):

| rule | `ok` | |
| --- | --- | --- |
| halve whichever sends most, once the backlog passes the others' claims | 457 of 478 (seed 1) | also halved "over 2,000 destinations" *inside* its envelope, on the last close's backlog |
| spare those inside their envelope until half the uplink's time is gone | 449 | the culprit had burnt 400 kB by then |
| step in earlier against any count beyond its envelope | 419 | it slaughtered small counts whose envelopes were merely low |
| and only where that saves 8 kB | 472 | left up to 130 kB at the close under an even overload, and could not tell a burst from a storm |
| **only one that has used half its envelope and is a fair part of the excess** | **471** | `PairThrottleTest` passes unchanged |

The fault campaign then found what virtual time had not: with a backlog left by a fault, a storm's first batches are judged before any count
has used half its envelope, and 44 answers inside their envelope were degraded to nothing. The counts furthest inside now keep 40% of the
uplink whatever the backlog. `PairThrottleTest` has that case, and failed before. My first fix spared them all or none, and failed it too.

#### Only reasoned about

| idea | why not |
| --- | --- |
| drop each key's first pair against a declared slack | halves the bytes on `wide`, but a switch must then never forget a key: about 57,000 counters. On `kestrel` too many switches are busy |
| send a position in a shared bitmap, and the key only now and then | about 26 bits, but a merger would probe thousands of cells for each of 100,000 candidates |
| fingerprints for IPv6 keys | they need about 60 bits, and naming the keys takes back the rest |
| a union over the keys that are really near the threshold | 6% fewer pairs, and `ok` would then depend on more than the envelope states |
| thin keys that the network already knows to be large | 4% of the bytes: their pairs are the cheap ones |

## Cheaper distinct counts

**Result.** "Over 2,000 destinations" is now `ok` at epsilon 0.25 on full links (`dense`), where 0.4 was the best before. It sends about 820 kB an epoch at 1.25 times the
traffic, of the 1,060 that there are. On `wide` at twice the traffic, the mix's 80 distinct counts send about 1,050 kB where they sent 1,320, and their filter needs 16,000 counters where it needed 34,000.
**The whole mix still does not fit `wide` or `kestrel` at twice the traffic.** With all 500 installed by force, the busiest switch reached 1,150 kB on both, and thinned some counts.
Nor did 0.25 hold beside the mix on six real switches, where it was [`ok` in only 8 of 18 epochs](packet-path.md#with-the-stricter-admission). The cause was [in the sums](light-keys.md#a-count-min-filter-that-clogged), and is fixed.

| queries of the mix admitted | before | now |
| --- | --- | --- |
| `wide` (now: seeds 71 to 73) | 481 (seed 1) | 487, 488, 489 |
| `kestrel` (the same) | 473 (seed 1) | 493, 492, 493 |
| `dense`, beside both examples at their own epsilons (seed 3) | the example was refused | 149, all `ok` by the oracle in the one epoch run |
| `backbone`, seeds 41 and 42 | 210, 171 | **165, 164** |

Admission changed in other ways between the two columns, and on `kestrel` that is most of the rise: this change alone gave 481 on seed 1. `backbone` is short of counters. Its uplink no longer refuses the more expensive distinct counts, which probably take the room of cheaper queries.
On real processes the example was run on one full link only, as 8 need about 16 cores: 10 of 10 answers `ok` at 0.243, and 540 kB an epoch (`--switches 1 --coordinators 1 --queries 2`).

Three things changed: a duplicate filter that loses exactly a quarter, withholding in small fleets, and packing in runs. [Accuracy](../docs/accuracy.md#behind-a-lossy-filter) has the proof.

All figures are for the busiest switch, in virtual time, one run each, on 3 cores of a 32-core AMD EPYC VM shared with other work. Bytes are counted, not timed. Those marked *model* are ideal code lengths
from scratch programs that are not in the repository. These commands run the real code:

```sh
./highwater lab study dense --workload dense,seed=3 --headroom 1.25 --epochs 1
./highwater lab study capacity --workload wide,seed=1 --epochs 1 --unchecked
./highwater lab bench dense-distinct      # real processes; needs about 2 cores a switch
```

### The problem

Distinct counts took five sixths of a busy uplink ([twice the traffic](admission-cost-model.md#can-the-whole-mix-fit-at-twice-the-traffic)). Their Bloom filter spent 8.7 bits a pair to hold back under 1 new pair in 64, and had under half of the room
that it needed, so it sent many pairs again. On a full link, with 60 packets a pair, a simulation put the example query at 6,083 kB.

### A filter that loses exactly a quarter

A false positive is only more sampling, if its chance is known. So the filter has 2 probes, fills to a half, and a coin makes its loss up to exactly a quarter. That takes 3.9 bits for each pair sent.
A pair that enters at two switches would then be seen with the chance 15/16. The merger undoes that: a coupon that k switches sent counts with the chance ¾(1 − (−⅓)ᵏ).

The hard part was what to do when the filter is full.

| when full | verdict |
| --- | --- |
| wipe it, with new hashes, and count every arrival (the first design, simulated) | No proof. A wipe gives some pairs a second chance, and when it comes depends on their first |
| the same, with wipes timed by a separate count of pairs | Reasoned only. The filter must then take every pair below the *planned* cut, since thinning depends on the bytes sent. It could neither grow nor be relieved by thinning, and it needs a margin of 9 standard errors |
| **stop, and let the merger count each switch once** | A pair that comes again meets the same bits and the same coin, so each switch has one trial for each coupon, whatever else happens. A repeated frame stays harmless |

Counting each switch once needs the filter to know a pair by its key and coupon, as the merger does, and not by its own hash. That had two effects that I had not planned. A key with very many items now costs a switch only
its different coupons. And the reports no longer bound the number of pairs, on which the union bound rested, so a key's share of delta now goes by its expected coupons.

The filter cannot be rebuilt larger either. It grows by repeating each bit, which keeps its fill, so it starts four times too large where counters are spare, and grows as soon as it has seen more than in the last epoch.

**What stopping costs.** Reports sent, as a multiple of those that a large enough filter would send, with five records a pair:

| the filter has this part of its need | 55% | 75% | 85% | 95% |
| --- | ---: | ---: | ---: | ---: |
| `wide` | 1.14 | 1.04 | 1.01 | 1.00 |
| its records shuffled | 1.26 | 1.08 | 1.03 | 1.00 |
| `backbone` | 1.19 | 1.08 | 1.04 | 1.01 |
| each pair lives 1 ms | 1.16 | 1.07 | 1.03 | 1.01 |
| each pair lives 0.1 s | 2.69 | 1.91 | 1.53 | 1.16 |

The last row is **worse than before**: the old filter could wipe, and sent 1.01 there. It matters only once the filter overflows, which now takes 2.3 times the pairs. A cache of whole hashes, a 32nd of the filter,
is what saves the row above it. Admission reserves 85% of this filter. I first did the same for the old one, which had had 55%, and `backbone` fell to 135 queries.

Queries with ε²T under about 27 would need more than three quarters of the pairs, and keep the old filter. Those are 12 of the 72 measurements on `wide`, with 4% of the reports, and none on `kestrel`.

### The review

A reviewer who wrote none of this derived the proof again, found no error in it, and ran simulations of their own in which growth and thinning followed the filter's outcomes. They found a fault around it, while the filter was still off by default.
Each replica chose the filter when it applied the log, so two versions or settings could disagree, and a replay could change its mind. A switch and a merger that disagree are off by −25% or +34%, with intervals as narrow as ever.
The choice is now made at admission and saved in the log. Each switch also declares its filter, and is left out if that is the wrong one.

### Withholding each key's first report

With the new filter `dense` still needed 1,450 kB. A third of its reports were a key's first at that switch, and those carry the whole key. A switch now drops them, and remembers the keys in a second Bloom filter. A false positive there
only sends a report, so 4 bits a key are enough. (An earlier estimate of 57,000 counters had assumed an exact set.) Each switch can put a count out by one, which it declares as slack.

| *model*, kB, before the larger sample | all reports | first ones withheld |
| --- | ---: | ---: |
| `dense` at 1.25 times, the example alone | 1,447 | 756 |
| `wide` twice, 80 counts | 1,088 | 443 |
| `kestrel` twice, 80 counts | 894 | 443 |

The slack grows with the fleet, so it is used up to 4/epsilon switches, where it costs a fifth more pairs. On `dense` it costs a tenth. **So this result does not carry over to 4,000 full links,** and a fleet that grows past that size
loses the saving for its standing queries. Estimates can be off by half the slack: 1.2% too high in a test where most keys' pairs were repeated at up to 12 switches.

It was tempting to let only the 40 busy switches of `wide` withhold. But an envelope allows twice as many busy switches, anywhere, and answers must stay `ok` then. A slack of 100 takes 38% more pairs, and
with the filter of keys about 15,000 more counters, which the sums would pay for with more bytes than it saves (by arithmetic).

### Packing in runs

Each doubling of the pairs that are sorted together saves about 2 bits a pair. Counters are more expensive than that, but replacement selection doubles it for nothing: when 4,096 pairs wait, only the next quarter in key order is encoded.

| `wide` twice, 80 counts | *model* | real packer |
| --- | ---: | ---: |
| batches of 4,096 | 1,088 | about 1,063 |
| runs of 1,024 | 1,035 | |
| and a slower pass for IPv6 keys | 1,022 | **1,031** |
| batches of 8,192, for 4,096 more counters | 1,018 | |

So it gained 3%, half of what the model promised. My first version gained nothing (1,078): the pass remembered only five bytes of its place, and the IPv6 keys of one network share those. It also sorts four times as much, which cost a typical `kestrel` switch
24 ns a record, so only a switch that uses over half of its uplink does it. With that, `PacketPathBenchmark` gives 5.35 million records a second with the lossy filter, and 5.2 with the old one and runs everywhere (two runs each, load 20 to 26).

### What would be next

`kestrel` needs about 10% less and `wide` 15%, and admission's estimates of these counts are 18% and 29% above their real bytes. None of these was built then; the first and the fourth [have been since](#another-seventh):

| idea | gain | why not |
| --- | --- | --- |
| an arithmetic coder, with the last report as context, and a key's coupons coded as a set | 6 to 7% (*model*) | several times the work for each report at the coordinators |
| coupons on an even grid that suits the threshold | 4% (*model*) | 3% once large keys get the precision that their intervals need; queries could share less |
| a mantissa of 13 bits | 1% (arithmetic) | collisions cost twice as much behind a lossy filter |
| a union bound that favours the tail which decides a listing | 2% (arithmetic) | too little for a new proof |
| send most pairs as keyless cells, and probe them for each candidate | 25% on `wide`, 14% on `kestrel` (simulated) | the only one that would be enough. It needs 0.6 and 5 GB an epoch at the mergers, and about 0.8 core-seconds after the close, against a wait of 0.3 s |
| thin keys that one switch sees far above the threshold | about 9% on `kestrel` (arithmetic) | a cut for each key, in the merge and in the bound |

## Another seventh

**Result.** At twice the traffic, the mix's 80 distinct counts send 15% less from the busiest switch of `kestrel`, and 14% less on `wide`, **where the aim was 15%.** With all 500 queries that switch of `wide` still sends 1,020 to 1,100 kB of its 1,000, and thins some counts.
A quarter of the gain on `wide` rests on the lab's IPv6 addresses, [which are too regular](#a-smaller-pack).

| kB an epoch, in three epochs | `f4e1df94` | `60fd860b` | less by |
| --- | --- | --- | ---: |
| `wide,seed=8101` | 982, 974, 1,042 | 844, 837, 894 | 14.1% |
| `wide,seed=8102` | 1,016, 1,001, 1,050 | 878, 862, 904 | 13.8% |
| `kestrel,seed=8103` | 863, 819, 860 | 730, 696, 728 | 15.3% |
| `kestrel,seed=8104` | 824, 805, 869 | 699, 687, 734 | 15.1% |

These seeds were not used for tuning; all other figures below are from seed 1. Bytes are counted, not timed. They come from scratch programs that are not in the repository, which ran the real meter in virtual time on a
32-core AMD EPYC VM. `./highwater lab study capacity --workload wide,seed=1 --epochs 1 --unchecked` runs the same code with admission.

### A smaller pack

We first counted where 1,010 kB of `wide`'s went: 424 for coupons, 228 for IPv6 keys (one key in six), 145 to name measurements, 134 for IPv4 keys, and 79 to say how much a key shares with the one before.
Then the same recorded pairs were put through each packer.

| kB | `wide` | `kestrel` | `wide`, with random IPv6 interface identifiers | packs of 400 pairs | ns a pair to unpack |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 1,024 | 796 | 1,024 | 1,404 | 41 to 52 |
| gaps, masks, groups and sets, Huffman coded | 949 | 719 | 987 | 1,378 | 52 to 69 |
| **the same, arithmetic coded** | **902** | **688** | **940** | 1,310 | 119 to 131 |

The times are the best of 12 to 30 passes at a load of 17 to 37. What each part saves on `wide`, by ideal code lengths:

- **Long keys send only the bytes that differ from the last key's,** with a mask: 48 kB. Real IPv6 addresses have zero bytes in their prefixes too. But the lab's also repeat two bytes in the interface identifier, and privacy addresses do not, so the third column is the one to expect of them.
- **Short keys are sent as gaps,** and not as the bits after a shared prefix: 19 kB.
- **A key's coupons are grouped by measurement,** so that each is named once, and a group is a set in a Golomb code: 14 kB, and 21 on `kestrel`. I expected far more. Half of the coupons are alone on their key in a pack.
- **Arithmetic coding** takes contexts, and needs no tables: 47 kB. It more than doubles the coordinators' work for a pair, so a switch uses it only above 70% of its uplink.

**It is slower for everyone.** Even with Huffman codes a pair takes 11 to 14 ns more to unpack, and 25 to 35 more to pack. Groups and arithmetic coding would also let a hostile switch state thousands of reports in a few bytes, so a pack must have a bit for each.

### Spending delta on the tail that matters

A key's share of δ was split evenly between its two tails. But only one can carry it across the threshold, and the other only bounds an interval that has room to spare. That one now gets a 32nd, which saves 2.3% of the pairs.
It was [reviewed](runs/proof-reviews.md) before it was turned on.

### A smaller filter where sums are short of counters

On `kestrel` the busiest switches' sums sent up to 430 kB, since they lacked counters and reported early. With all 500 queries at twice the traffic, in four epochs:

| the part of its need that the lossy filter is sure of | `kestrel`: the busiest uplink, kB | measurements degraded at five switches, added up | `wide`: the same |
| --- | --- | ---: | --- |
| 0.85 | 1,070 to 1,089 | 119 | 1,017 to 1,100; 71 |
| 0.72 | 998 to 1,030 | 9 | 1,019 to 1,094; 48 |
| 0.6 | 977 to 1,028 | 1 | 1,024 to 1,120; 93 |

It is now 0.75, and admission reserves the resends. Longer flows than the lab's would be [resent more](#a-filter-that-loses-exactly-a-quarter). Resends count towards the next epoch's size, so that should correct itself; it was not run.

### Refused for a sample of four flows

On real processes `wide` refused "over 2,000 destinations" on two of three new seeds. Admission said that it needed 872 and 959 kB, where it sends about 400. Runs in virtual time had never shown that, since they wait for two epochs of statistics.
A switch sized its sample of flows by the epoch before, so its first had four. Admission packs each busy switch's sample to learn how its keys compress, and four keys do not compress. The new pack's longer header cannot have helped.
A switch now always keeps 128 flows, and sends as many as this epoch's traffic calls for. After one epoch the estimate is 466 and 483 kB, where it was 895 and 910.

### Not built

| idea | gain | why not |
| --- | --- | --- |
| a mantissa of 13 bits; of 12 | 2.7%; 2.9% (run) | at an epsilon of 0.127, a very large key's interval became too wide to be `ok`. Tighter queries would need a more expensive filter. The arithmetic above had said 1% |
| eight runs to a pack; a slower pass for IPv6 keys | 0.3%; 0.1% (run) | too little |
| richer contexts, or a longer memory, in the arithmetic coder | none (run) | |
| a filter that passes a half, with one probe | a quarter of its counters (arithmetic) | half as many pairs again reach the filter, and tight queries would still need today's |
| drop a key's first report with the chance ½, and count it double | about 12% on `wide` (arithmetic) | the variance grows with the busy switches, so it gives nothing on `kestrel`; and a new proof |
| two waiting pairs of one key in one counter | about 2% (arithmetic) | an index on the packet path |

What is left is nearly all random bits. Only pairs without keys would make `wide` fit with room to spare.
