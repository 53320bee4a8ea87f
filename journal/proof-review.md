# An independent review of the accuracy proof

The reviewer wrote none of the code. [docs/accuracy.md](../docs/accuracy.md) was read against `core.bound`,
`agent.count`, `agent.classify`, `agent.Switch`, `wire.frame`, `coordinator.merge` and the live sources at commit
`f1eb625`, and read again after the fixes at `fd11a23`. The review looked for any way to a wrong answer, for state
outside the budgets, and for drift between the page and the code.

The mathematics of both bounds held. The two worst faults were in code that the proof takes for granted. Reading
had missed both (the reviewer had even considered the hash, and passed it), and the new `DifferentialTest` found
them within its first twelve random cases.

## Wrong or missing answers

| finding | how it was known | what was done |
| --- | --- | --- |
| **IPv6 pairs could be made to collide.** The pair's hash folded a signed product, so `(a, b)` and `(−a, −b)` hashed alike, and XORing `~1` into both halves of an address negates them whenever both are odd | An exact distinct count, at δ = 10⁻⁹, gave [7501, 7502], and the truth was outside. One such pair of addresses collided under 248,898 of 1,000,000 secrets | Pairs are hashed by multiply-shift with 128-bit secrets, which has a proven collision chance of 2⁻⁶³, and then a bijection. 0 of 1,000,000 |
| The merger's code for a long key had the same weakness. Sums compare the bytes too, but a distinct count's pairs know their key by the code alone, so a huge key could hide another's coupons | Two chosen keys shared a code under 499,260 of 1,000,000 seeds. The wrong answer was only reasoned | The same hash |
| **A key that packs longer in IPv4 than in IPv6** (`src_ip/32/8` with `dst_ip/32/8`) threw in the merger, which merges a whole shard at once | 6 of 12 random cases | The longer of the two decides |
| A count near 2⁶³ passed the switch's overflow check, which divided a negative number | Read, then tested: the switch sealed with a negative total, and its frame was unreadable | A shift; the switch abstains |
| Above 2⁵³ an exact interval was rounded to a double that the truth was not equal to. A tiny ε had no room for the reader's own rounding | Read; the first was then tested with 33 switches of 2⁵⁰ − 1 bytes | Both are widened by 10⁻¹² |
| The gate masked a large number instead of capping it, so a record heavier than the gate could be dropped | Read. Far too rare to observe | Capped |

The new hash takes 6 multiplications for an IPv4 pair instead of 4, and 12 for IPv6 instead of 8. Its cost in packets
a second was not measured, as the machine was overloaded. Its tails were: with 1,024 consecutive inputs at four bit
positions and p = ¼, 300,000 secrets each, the variance was 1.000 to 1.005 of the binomial's, and 15 to 22 counts were
beyond four deviations, where about 19 are expected.

## Gaps in the proof

- **The exact filter's φ was too small.** All measurements share the filter, so a new pair can meet any of up to 2¹⁶
  hashes, however few records its own measurement has. φ is now 2⁻⁴⁸, not 2⁻⁶². Levels are planned with a far larger
  allowance for collisions, so this costs no capacity.
- **"At that moment its hashes are fresh" was false.** A pair has the same hash in every measurement that counts it, so
  it may already have shaped the filter. The proof now fixes all coupons first, and uses only that the filter's own hash
  is fresh. The bound is unchanged.
- **Shared gate draws** can decide when a sweep happens, so "each bound involves only one measurement" was not enough.
  The order of steps now puts a batch's gates first, which the code already guarantees.

## State outside the budget

Words were counted by hand, from the arrays.

| state | charged | found | now |
| --- | --- | --- | --- |
| a sum | 10 | 8.5, and 12 while a sweep reports early | 10, and a bit that is charged too |
| a distinct count | 10 | about 5 | unchanged |
| a filter | 5 | 5 | unchanged |
| the switch's own figures, events and pacer | 32 | about 160 | 192 are charged |
| the pair batch, and the samples | 2,048 and up to 1,536 | the same | unchanged |

The sweep was made to reuse its arrays rather than be charged more, which would have cost the standard mix several
hundred counters. The last epoch's census, a live source's queue and the file's read buffer were not mentioned on the
page. They now are, with their sizes.

## Drift

The tail's part of the error was 0.3 on the page and 0.2 in the code. Lending was missing, and with it the claim that no
forecast can make switches overspend was too strong. Handicaps now come after the epoch's start. The table of observed
errors was stale.

## Checked, and found sound

The supermartingale with adaptive gates, thresholds and quanta; the unions over keys, tilts and levels; the searches in
`DistinctBound`; the listing, its limit of 20,000 keys, and the width rule; that lending, handicaps and tuning reach an
answer only through what a switch declares; a level that rises while the merger works ahead; queries that share a
measurement; a switch with an old plan, or a newer one after a cancel; a frame that comes twice.

    mvn verify -pl lab -am -Dtest=DifferentialTest -Dcases=25 -DskipITs -Dsurefire.failIfNoSpecifiedTests=false

runs 50 random cases, with 8,000 answers, and none was wrong. It covers one epoch of unsampled input: plan changes,
handicaps and sampled input were only read here.

## What remains assumed

- Apart from collisions of pairs, that the hashes and coins behave as random is not proven, and they are not cryptographic.
  This review shows that such an assumption can be false. With 64-bit seeds, a δ below about 10⁻¹⁵ is nominal.
- Who contributes does not depend on the coins. It does slightly, through the size of a switch's reports.
- A sampler picks packets independently, and is known only from its first sample on.
- The lists that walk a batch (70 kB) and a live source's queue (512 kB by default) are taken to be the "small fixed input
  buffer". An operator can raise the queue to 64 MB, which no longer is small.
- Counters are counted as entries and words in use. The table's index and spare capacity take more memory than that.
- With a threshold near 10⁻³⁰⁰, a degraded answer's ε can overflow to infinity.
