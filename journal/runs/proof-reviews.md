# Independent reviews of the accuracy proof

**Outcome.** The mathematics of both bounds held in three reviews. Two of them found wrong answers in code that the proof takes for granted, and a fourth found a false step for sampled input. All of those are fixed.

There were three of the whole page, of which [the third](#the-third-review) is the latest, one of [sampled input](#sampled-input), and one of
[later changes](#unequal-tails-exclusions-and-the-sharded-merge). That last found a rule that hid a flood from an `ok` answer, which is gone.

## The first review

The reviewer wrote none of the code. [docs/accuracy.md](../../docs/accuracy.md) was read against `core.bound`,
`agent.count`, `agent.classify`, `agent.Switch`, `wire.frame`, `coordinator.merge` and the live sources at commit
`f1eb625`, and read again after the fixes at `fd11a23`. The review looked for any way to a wrong answer, for state
outside the budgets, and for drift between the page and the code.

The mathematics of both bounds held. The two worst faults were in code that the proof takes for granted. Reading
had missed both (the reviewer had even considered the hash, and passed it), and the new `DifferentialTest` found
them within its first twelve random cases.

### Wrong or missing answers

| finding | how it was known | what was done |
| --- | --- | --- |
| **IPv6 pairs could be made to collide.** The pair's hash folded a signed product, so `(a, b)` and `(−a, −b)` hashed alike, and XORing `~1` into both halves of an address negates them whenever both are odd | An exact distinct count, at δ = 10⁻⁹, gave [7501, 7502], and the truth was outside. One such pair of addresses collided under 248,898 of 1,000,000 secrets | Pairs are hashed by multiply-shift with 128-bit secrets, which has a proven collision chance of 2⁻⁶³, and then a bijection. 0 of 1,000,000 |
| The merger's code for a long key had the same weakness. Sums compare the bytes too, but a distinct count's pairs know their key by the code alone, so a huge key could hide another's coupons | Two chosen keys shared a code under 499,260 of 1,000,000 seeds. The wrong answer was only reasoned | The same hash |
| **A key that packs longer in IPv4 than in IPv6** (`src_ip/32/8` with `dst_ip/32/8`) threw in the merger, which merges a whole shard at once | 6 of 12 random cases | The longer of the two decides |
| A count near 2⁶³ passed the switch's overflow check, which divided a negative number | Read, then tested: the switch sealed with a negative total, and its frame was unreadable | A shift; the switch abstains |
| Above 2⁵³ an exact interval was rounded to a double that the truth was not equal to. A tiny ε had no room for the reader's own rounding | Read; the first was then tested with 33 switches of 2⁵⁰ − 1 bytes | Both are widened by 10⁻¹² |
| The sampling threshold masked a large number instead of capping it, so a record heavier than the sampling threshold could be dropped | Read. Far too rare to observe | Capped |

The new hash takes 6 multiplications for an IPv4 pair instead of 4, and 12 for IPv6 instead of 8. Its cost in packets
a second was not measured, as the machine was overloaded. Its tails were: with 1,024 consecutive inputs at four bit
positions and p = ¼, 300,000 secrets each, the variance was 1.000 to 1.005 of the binomial's, and 15 to 22 counts were
beyond four deviations, where about 19 are expected.

### Gaps in the proof

- **The exact filter's φ was too small.** All measurements share the filter, so a new pair can meet any of up to 2¹⁶
  hashes, however few records its own measurement has. φ is now 2⁻⁴⁸, not 2⁻⁶². Levels are planned with a far larger
  allowance for collisions, so this costs no capacity.
- **"At that moment its hashes are fresh" was false.** A pair has the same hash in every measurement that counts it, so
  it may already have shaped the filter. The proof now fixes all coupons first, and uses only that the filter's own hash
  is fresh. The bound is unchanged.
- **Shared sampling threshold draws** can decide when an eviction pass happens, so "each bound involves only one measurement" was not enough.
  The order of steps now puts a batch's sampling thresholds first, which the code already guarantees.

### State outside the budget

Words were counted by hand, from the arrays.

| state | charged | found | now |
| --- | --- | --- | --- |
| a sum | 10 | 8.5, and 12 while an eviction pass reports early | 10, and a bit that is charged too |
| a distinct count | 10 | about 5 | unchanged |
| a filter | 5 | 5 | unchanged |
| the switch's own figures, events and pacer | 32 | about 160 | 192 are charged |
| the pair batch, and the samples | 2,048 and up to 1,536 | the same | unchanged |

The eviction pass was made to reuse its arrays rather than be charged more, which would have cost the standard mix several
hundred counters. The last epoch's statistics message, a live source's queue and the file's read buffer were not mentioned on the
page. They now are, with their sizes.

### Drift

The tail's part of the error was 0.3 on the page and 0.2 in the code. Budget transfer was missing, and with it the claim that no
forecast can make switches overspend was too strong. Handicaps now come after the epoch's start. The table of observed
errors was stale.

### Checked, and found sound

The supermartingale with adaptive sampling thresholds, thresholds and quanta; the unions over keys, tilts and levels; the searches in
`DistinctBound`; the listing, its limit of 20,000 keys, and the width rule; that budget transfer, handicaps and tuning reach an
answer only through what a switch declares; a level that rises while the merger works ahead; queries that share a
measurement; a switch with an old plan, or a newer one after a cancel; a frame that comes twice.

    mvn verify -pl lab -am -Dtest=DifferentialTest -Dcases=25 -DskipITs -Dsurefire.failIfNoSpecifiedTests=false

runs 50 random cases, with 8,000 answers, and none was wrong. It covers one epoch of unsampled input: plan changes,
handicaps and sampled input were only read here.

### What remains assumed

- Apart from collisions of pairs, that the hashes and coins behave as random is not proven, and they are not cryptographic.
  This review shows that such an assumption can be false. With 64-bit seeds, a δ below about 10⁻¹⁵ is nominal.
- Who contributes does not depend on the coins. It does slightly, through the size of a switch's reports.
- A sampler picks packets independently, and is known only from its first sample on.
- The lists that walk a batch (70 kB) and a live source's queue (512 kB by default) are taken to be the "small fixed input
  buffer". An operator can raise the queue to 64 MB, which no longer is small.
- Counters are counted as entries and words in use. The table's index and spare capacity take more memory than that.
- With a threshold near 10⁻³⁰⁰, a degraded answer's ε can overflow to infinity.

## The second review

Again the reviewer wrote none of the code. Since the first, both estimators had been largely rebuilt: floating-point
coupons and their cells, an estimated number of pairs in the union, packs, count-min filters, eviction thresholds, the flow cache, classes, helper
threads, and a merger that counts only candidates. The page was read line by line against `core.bound`, `agent.count`,
`agent.plan`, `agent.classify`, `Lookahead`, `wire.frame` and `coordinator.merge` at `fe2010b`, and every later change to
them was read up to `33dc930`.

**No way to a wrong answer was found.** The mathematics of both bounds held.

### Faults

| finding | how it was known | what was done |
| --- | --- | --- |
| **An eviction pass could run for ever**, which stops the switch. It degraded and sifted until enough entries had gone, but nothing made sure that they ever did | `HostileFleetTest` hung in two of its first four fleets, at `90aca9c`. Reading had considered that loop, and passed it | The count-min filter was being rewritten just then, and from `0a9b321` a degraded measurement can drop all its entries without cells. The same two fleets pass, and run in every build |
| Flows that left the flow cache gave back their counters before the sums had counted them: up to 256 uncharged | Read | They are charged until then |

### Gaps in the page

None of these changed a bound.

- The distinct proof bounded tails at one n, and the code rules out all n beyond it, by a search that assumed nothing
  was out of order. The missing step is that more items never fill fewer cells. The event is now stated with true
  tails, which also shows that N̂ may depend on the data, and that no formula needs to be monotone.
- A clash of 64-bit hashes was given its plain chance *after* all coupons had been fixed, though two equal coupons make
  it far likelier. Clashes are now settled first.
- The empty answer at ε = 0 spent a chance that no part of δ paid for. The ladder of levels leaves enough.
- Missing were: the merger's sketch, dropping a whole measurement, the cap on repacked cells, 2⁴¹ pairs as an assumption,
  the sampling thresholds of a late switch among what rests on a forecast, and how large a batch's lists can get.

### What was measured

**Distinct intervals against exact tails.** The bound is now so tight that trials cannot vouch for it. `ExactTail` takes
the true tail from the generating function, by Cauchy's integral. It agrees with a dynamic program to 10⁻⁶ in the
logarithm where that is feasible.

    mvn verify -pl core -Dtest=DistinctBoundTest -Dtails=2000

At 2,000 ends of intervals, over all levels and δ from 0.99 to 10⁻⁶⁰, the true tail was at most 0.996 of its share of δ,
and 0.47 on average. So the bound holds, and little is left to gain from sharper tails. A separate version in Python
(80-bit numbers and mpmath; not kept) gave the same 0.996 at 6,330 ends, and at most 0.15 for N̂ in 3,717 cases.

**Hostile fleets.** `HostileFleetTest` runs real meters and mergers through five epochs: dust, one giant key with
records of up to 2³⁰ packets, heavy keys that trickle or swell through a flood, and the same pairs everywhere. Envelopes
are arbitrary, tuning lies by up to 64 times, uplinks jam, plans change and come late, and frames miss revision 0.

    mvn verify -pl lab -am -Dtest=HostileFleetTest -Dcases=25 -DskipITs -Dsurefire.failIfNoSpecifiedTests=false

No answer was wrong in 99 such fleets, or in 592 cases of `DifferentialTest`, run on the commits as they came.
Answers hide small faults behind the union, so a throwaway variant also took every key's raw X, in
261 fleets of 1 to 300 switches, most of them built with 9,000 counters to force eviction passes:

| | δ = 10⁻⁶ | δ = 0.3 |
| --- | --- | --- |
| wrong sums | 0 of 3,130 | 0 of 3,174 |
| wrong distinct counts | 0 of 1,077 | 4 of 1,018 |

In 4,722 merged sums no key passed inequality (1) even at L = ln(N/v) + 1, and no key appeared that was not in the
traffic. Only 212 of them had an eviction threshold, so eviction thresholds were run apart, with 20,000 to 100,000 keys on one switch. In the 20 runs
without slack the mean error was within 2.3 standard errors of 0, and the variance at most 0.31 of that declared.

**The hash.** A tight bound leans harder on the hash being random. For 256 addresses in four arithmetic patterns, at p = ¼
and 10⁸ secrets each, the tails of 2.9 and 3.5 in a million were hit 1,252 and 1,399 times, where 1,163 and 1,403 are
expected. The first is 2.6 deviations high, so the two patterns that were highest were run again with 2 × 10⁸ new secrets
each: 1,191 and 1,330, for the same expectations.

**Extremes.** 40,000 bounds with thresholds from 5 × 10⁻³²⁴ to 2 × 10³⁰⁸, and ε and δ at both ends, gave no NaN, and none took over 51 ms.

### State outside the budget

A sum's words were counted again from the arrays: 10¾ at the peak of an eviction pass or of the close, where 11 are charged. That
takes pointers, orders and chain heads (1½ more) as index. A distinct count has about 5. Nothing else that outlives a
batch is uncharged.

### What remains assumed

All that the first review lists, and:

- A switch with helpers holds 32 batches, each with its lists and with the sampling thresholds that it was selected by. They are taken
  to be input buffer, as they add nothing up and could be thrown away. But their size does depend on the records, and
  the batches alone are as large as all the counters.
- The table, the flow cache and the filters take turns with the same counters, but each keeps Java arrays of its own.

## The third review

The reviewer wrote none of the code, and read every change from `748c5cc` to `e8669c8` that a record, a frame or a request passes through, against the page.
Admission's cost model was not read, as it decides no answer's truth. The new mathematics held: thinning costs no more than the last sampling threshold, and
early flushes are one more rounding. All three faults were in code beside it. Each was read first, then reproduced by a test that is kept.

| finding | how it was known | what was done |
| --- | --- | --- |
| **A wrong answer.** Counts of 1 were left out of blocks, and a key such as `src_ip/0` has no bytes. Such an IPv6 report took no room, and the merger never saw it | `DifferentialTest`: a key at twice the threshold was not listed. The random cases have such keys, but had not given one a count of 1 | Such a key keeps its count |
| **A switch could hang.** A full Bloom filter wiped only its trial blocks. If those held less than the last pair had added, it wiped them for ever | `BloomPairFilterTest` never ended, over 50,000 fillings of 1 to 4 blocks. It needs a very uneven filling, so it is far rarer at the usual sizes (reasoned) | The block that filled it is wiped first |
| A coordinator kept every repeated frame as long as its epoch, where no limit counted it. One switch could have pinned 5 MB a second | `FullLinksTest`, by a weak reference | It is let go once the peers have it |

The page lacked the reports before the close. Its proof of thinning also needs each switch's last sampling threshold to be fixed. No coin enters `Outlook.gate`, but
a full uplink can delay a switch's progress, and so others' sampling thresholds. That is now part of assumption 1. One charge in `CounterBudget` was for state that had gone.

### Trying to break it

- **Thinning was hardly tested from end to end.** It needs every unfiltered sum's sampling threshold to be high, and random thresholds always leave one low. With a print in it,
  `HostileFleetTest`, `ObservedErrorTest` and `DeferralTest` thinned twice between them. `ObservedErrorTest` now has a scene whose only errors are those of thinning and the sampling threshold:
  0 of 100 answers were wrong at δ = 0.3, and the worst error just reached its bound.
- A throwaway build with 11,000 counters and loose unfiltered sums ran 40 hostile fleets. They thinned 46 times, reported in advance 81 times, and
  9 times took the flow cache's counters back half way. No answer was wrong. Nor was one with `-Dcases=12` of `HostileFleetTest` and `DifferentialTest`.
- **The cheaper hash of IPv4 pairs** (`permute`): 256 addresses in seven arithmetic patterns, at p = ¼ and 4 million secrets each. The variance was 1.000 to 1.002 of the
  binomial's. Tails that should be hit 770 and 751 times were hit 755 to 825 and 719 to 815 times.
- `PairPackTest` also passed with keys of 0, 8, 9, 15, 17 and 32 bytes, at the edges of the unpacker's words (not kept).
- `coordinator/fuzz` found nothing in 5 million inputs to the parsers, 152,000 blocks and 39,000 sequences of messages. The last were run with a limit of 30 s for an input,
  since on busy cores the first, empty one took over its 5 s to load classes.

### Checked, and found sound

Each way in which the flow cache ends, and that its values cannot overflow; the coins of rounding; that the first reading of a shard still reads every wanted block, and so finds every damaged
switch; that the throttle's and the overflow's loops end; the gauge's counters; that waiting for a plan changes only who contributes; that a peer's acknowledgement never covers
a message that was lost; that the log is purged only up to a snapshot; and that a refusal and a saved attempt cannot both stand for one key.

While links are full, a home acknowledges frames that only it holds. The switch keeps them until their epoch is settled, so that can cost time but no report.

## Sampled input

**The proof had one false step, which the code shared. With that fixed, it holds under its assumptions.** The reviewer wrote none of the code, and read the section at `e383755`
against `SampledSumBound`, `SampledVolume`, `SampledContributors`, `EpochLedger`, `Collector` and the export streams. Each fault was read first, and then reproduced. The fixes are the reviewer's own, and have tests but no second review.

| finding | how it was known | what was done |
| --- | --- | --- |
| **Upper ends were too low after many lost samples.** Their scaled sum W was added to the bound as if it were true traffic. But it is itself a sample, so upper(X) + W falls short by Wβ/(1 − β) | `SampledSumBoundTest`: with 50,000 lost samples of one key, under a twentieth of all, its upper end was too low in 7 of 200 trials at δ = 10⁻⁶. The older trials lose only 20. That is far more loss than an `ok` answer has room for, and none was seen to be wrong | upper(X + W). 0 of 200. With ten datagrams lost, "over 10 Gbit/s" achieves 0.133 |
| **A wrong `ok` answer.** A flow record without a start time was counted whole where it ended | On a real cluster, a steady 8 Gbit/s read 16.05 and nothing in turn, within 2%, and its address was blackholed | The switch is `missing`, and says `records_without_start` |
| **A wrong `ok` answer.** A router's statement of a 60 s timeout was forgotten after 120 s, and options can be far rarer than that | `LongFlowTest` | It holds until the router states another |

Checked, and found sound: Chernoff's ranges and the starting points of their searches; that five events for each of k + 1 sets, and 2k + 1 choices, add up to δ; that no grid of tilts depends on
a sample; the upper end in place of N; the two ends of a share's threshold; and that a switch declares one rate in its summaries and its seal. The page did not say that jumbo samples must be lost
*independently*, or that a key's share of δ goes by its whole value when a part is set aside. It now does.

### The second review of those three fixes

Another reader, who wrote none of them, read `d57fdd8` against the proof and the listeners. The first fix is sound, and the other two were incomplete. Each new fault has a test in `LongFlowTest` that failed before it was fixed.

| fix | finding |
| --- | --- |
| lost samples | Sound. Loss can only lower an observation, so lower ends need no change, and the cutoff uses the same upper end |
| no start time | **A start after the end was taken for a duration of 0,** so that flow was still counted whole at its end. It is now a record without a start |
| a stated timeout | **The last statement replaced all others.** With 60 s in one options template and 10 s in another, the longer was forgotten after two minutes. Each template's is now kept |
| found beside them | **NetFlow v9's header has whole seconds,** and the time of boot was worked out anew from each. A steady flow's records then overlapped or left gaps, and it read from 86% to 106% with exact intervals. The estimate now moves only when a header forces it |

### Ways to a wrong `ok` answer that remain

The first has [since been closed](../live-exports.md#a-timeout-that-nobody-stated), and the third now needs `repeats_flow_start` too.
All are in what the routers tell us, and the docs state each.

- **A timeout of over 17 s that the router does not state.** Answers lack a held flow until its record comes. That is not only at the start: the lesson lasts for twice the record's age, and is
  lost in a restart. A router that always has long flows shows one within seconds, so the danger is a quiet router whose first long flow is the attack.
- **Flows are not even.** softflowd's records of a steady 4,000 packets a second, in 2,000 flows that expire together, read from 3,760 to 4,200 with exact intervals. The likely cause is that a record spans only its first packet to its last.
  By the same rule, a burst of 40 Gbit/s for 2 s in a record of 10 s would read as 8.
- **`active_timeout_ms` below the router's real timeout** squeezes a record, and hides the lateness that would have shown it (read, not run).
- **Samples that a router drops without counting them,** or counts only after their epoch is sealed (read, not run). Comparing the samples with sFlow's `sample_pool` would show the first.
- **Loss that singles out jumbo packets,** while it stays under a tenth of all samples (read, not run).

No wait closes the first, since a router with no long flow now looks the same at any timeout. What would close it is to treat a timeout as a sampling rate is treated, and never guess: a flow
exporter would count only once its options or the operator have stated its timeouts, or a record that ended by the active timeout (element 136) has shown it. That was not done, because every router
that sends neither would need a setting, and working with default settings is an aim.

## Unequal tails, exclusions and the sharded merge

**Leaving a switch out for its declared error could hide a flood, and is removed. The rest held.** The reviewer wrote none of the code. The two fixes are the reviewer's own, and have tests but no second review.

### Exclusions

`f2421b09` left a switch out of an answer if its declared error more than doubled ε, while the traffic was inside the envelope and the switch had at most half of it. The premise was that no working switch does that.
But an envelope limits bytes, and what exhausts counters is keys.

The check ran the real meters, tuner and merge on four switches with 150 MB each, and an envelope of twice that. One also got small packets with random addresses, a tenth of them for one victim. The queries were bytes by one or by six keys, at ε = 0.1.
Admission was not run, so the table does not show which of these queries it would accept.

| packets of the flood | threshold, bytes | queries | ε with that switch | the answer by `dst_ip` |
| --- | --- | --- | --- | --- |
| 200,000 (13% more bytes there) | 1,000 | 1 or 6 | 9.1 | **`ok`, without the switch or the victim** |
| 200,000 | 10,000 | 1 | 0.01 | `ok`, with the victim |
| 200,000 | 10,000 | 6 | 0.50 | **`ok`, without them**; the victim had 200 times the threshold |
| 1,000,000 | 1,000 | 1 or 6 | 14 | **`ok`, without them** |
| 1,000,000 | 10,000 | 1 or 6 | 0.74 | **`ok`, without them** |
| either | 100,000 | 1 or 6 | up to 0.07 | `ok`, with the victim |

Those answers were true of their contributors. But the switch that was left out was healthy and the busiest, it got no revision, and the log advised revoking its certificate.

The proof did not cover the rule either. Declarations depend on the switches' coins and hashes. The answer with every switch had all of δ, and the answer without each switch that might be chosen had another δ/4.

| option | why not, or why |
| --- | --- |
| divide a part of δ among all switches | Every bound widens, or the part is what the proofs leave unspent, about δ/8,000, and few such answers would be `ok`. The flood stays hidden |
| leave out only declarations that no honest switch makes | A liar copies the flooded switch's declaration |
| **remove the rule** | Chosen. One switch's key can degrade answers again, as it could all along by claiming a flood. The `reason` names the switch |

`CrowdedSwitchTest` has the first row, and failed before the change.

**Sampled switches with no matching sample** are still left out, and no sample of the query's traffic goes with them. The samples choose one of 2ᵏ − 1 sets of strata, and each set had the whole δ/4. It is now divided. That was found by reading, and no wrong
answer was produced. With one stratum nothing changes. A revision keeps every contributor of the one before, as it did. Such a switch is `missing` with no reason of its own; only `answers_exclusions_total` shows why.

### Checked, and found sound

| what | how |
| --- | --- |
| 31/32 of a key's share of δ for the tail towards T | The part is fixed by n and the query, and never rises with n, so a tested n still rules out all beyond it, with slack and with u(n). For 600 keys at and around T, behind all three filters, the exact chances of both tails together were at most 0.968 of the share (0.932 before). Over 400 queries at their planned level, the widest interval was 0.90 of 3ε (0.89 before) |
| the lossy filter is chosen once, shared only by queries that need the same, declared, and followed by the levels | Read, from the command to the reducer. `MergeTest` has the switch with the other filter. Replicas do still choose between the compact and the exact filter themselves, so a change to `PairSampling.losslessFor` needs a new format of the log |
| the sharded merge prunes no key at the cutoff | Every rounding is upwards: the new `SketchTest` splits 100,000 keys that are exactly at cutoffs of 1 to 2⁶¹. By reading: narrow and wide rows of a key hash alike, partitions nest, all participants must state the same seed, and a connection that is reset fails the merge at both ends |
| pair packs | A level rises only once the open pack is written, on which the coupons' code depends. 4.9 million coupons at the edges of exponents and cuts came back unchanged, at every level. Of 447,000 hostile packs with valid entropy coding, 24,000 were read and the rest refused, with no other exception; one would leave half-built blocks to the next switch's pack |
| `Envelope.samplesCoarsely` | Read. It only divides the error budget, and the bound takes the sampling thresholds that were declared |
