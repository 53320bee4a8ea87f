# Merging ahead of the close

**Outcome.** Each aggregator sorts and totals its own rows before the close. The merge that is left takes a third less processor time on calm `kestrel`, half on `wide`, and a third of what it took in a storm.
That is less than we set out to gain: the prototype left 0.5 CPU-seconds after the close on calm `kestrel`, and this leaves 3. [The merge](../docs/merge.md) describes the result.

Unless said, figures are CPU-seconds of `LocalMerge` on recorded epochs of 4,000 switches, with five participants on four threads. Frames made before 4.7 s were given to `decode` and `sortAhead`, and then the rest to `decode` and `merge`.
The machine was a 32-thread AMD EPYC VM at a load of 40 to 75, so differences under a fifth mean little. `kestrel` had seed 7, and `wide` seed 408117.

## The problem

Calm `kestrel` waited 500 to 720 ms, mostly for two passes over 120 million rows, of which four fifths had been there before the close. A second merge or a revision repeated them.
With two of five aggregators killed in a storm, answers had under 2% of the switches for good ([the run](recorded-loads.md#the-starting-point)).

## The options

| option | what we found | |
| --- | --- | --- |
| Sketch rounds before the close; reducers keep the tallies of watched buckets | A prototype without peers: 2.4 to 2.7 s before the close and 0.5 after. A lost aggregator takes its reducers' state along, so all must send again; a switch that never seals must be subtracted at other machines; and it needs last epoch's cutoffs | not built into the product |
| Only a faster layout, with no state | Built, as this design without its sort: 5.5 to 6.1 s, against 4.6 to 5.0 before. We had expected 1.2 | lost |
| Each aggregator sorts and totals by itself | below. It needs no guess and no message, and a failure loses only the lost share | **chosen** |
| Also combine heavy keys' coupons ahead | Only reasoned about: it would save about 1.5 s after the close. A lossy coupon counts once for each switch, so new rows must be checked against the combined ones, across generations of partitions | not built |

Nothing is ever subtracted. A sketch only has to be too high, so the totals may have switches that are left out, and the count filters rows by their sender.

| | decode | sort ahead | merge, after the close | the merge before | decode before |
| --- | ---: | ---: | ---: | ---: | ---: |
| `wide`, 35 million rows | 2.0 | 0.3 | 0.6 to 0.8 | 1.4 to 1.5 | 2.0 to 2.5 |
| calm `kestrel`, 119 million | 8.5 to 9.5 | 1.6 to 1.8 | 3.0 to 3.4 | 4.6 to 5.0 | 6.9 to 9.2 |
| its storm's first epoch, 251 million | 30 | 2.4 | 2.9 to 3.1 | 9.3 to 9.8 | 25 |

Both sides read the pairs' old format here, which was 60 to 70% of decoding. With the new one, a later epoch of that storm (seed 408117, 224 million rows) takes 12.8, 3.1 and 3.8 s.
So **the total did not fall in calm traffic**: the work moved. Every `ok` answer without a lossy filter had the old merge's keys and estimates, but for one key at the cutoff, which a change of `SumBound` had moved.

## Each change alone

| change | gain |
| --- | --- |
| Sorting ahead | The merge: calm `kestrel` 5.8 to 3.3 s, `wide` 1.1 to 0.7, for 1.9 and 0.3 s before the close |
| Sketches sized by the pairs below the cut | In the storm 19 MB cross, not 52. No time by itself |
| Pairs above a fallen cut are set aside when sorting, and pieces go by what is counted | The storm's merge 9.7 to 3.1 s, and its sort 5.5 to 2.4. 99.6% of the largest count was above its cut, and each of three pieces read it all |
| Pairs above the cut of half the switches are not decoded | 224 to 149 million rows, decoding 12.8 to 10.8 s and sorting 3.1 to 1.7, when frames are decoded switch by switch as after a failover |
| A block's run of ones is read as a row of keys | 30% of decoding sums on `wide`; 10% with 400 switches |
| Hashing a word at a time through all rows | About 0.3 s of the sort: within the noise |
| Coupons as indexes of arrays, with no sorting | **Lost.** Combining took 40% longer, and 42 MB crossed in place of 33. The reducer's counting took 45% less, so that half is kept. The code is at `bbf26745` |
| A degraded sum's cutoff is at least a quarter of its threshold | The prototype: 7.2 to 3.7 s after the close in a tenfold storm. Not measured again. The bound needed no new proof, since epsilon is computed from whatever cutoff is used; it rises by about a quarter |
| The pool is outside the heap | Not measured alone. The longest pause in a full-size storm was 80 ms. A new chunk costs about 1 s a gigabyte in page faults |

Dropping pairs is the one case in which an answer can depend on more than the reports that it counts. If it leaves out all of the 64 or more switches that raised the level, it is still counted at that level, and says so.
Ties, sums of declared errors, the groups that share spare keys and the coins of lossy coupons no longer depend on the participants.

## The roofline

Calm `kestrel` has 1.35 GB of rows. Writing them, and reading and writing them once more to sort, moves 4 GB: 0.6 s at 0.14 ns a byte. After the close, about 25 million new rows are read twice and 30 million candidates once: 0.1 s of memory traffic, or 0.3 s at 10 cycles a row.
**We are ten times above that.** Copying rows out of memory ran at 2 to 3.5 GB/s, and was a fifth of the merge. The 24 million coupons of heavy keys take about 75 ns each, spread over nine short loops, and are 60% of it.

Our estimates were three times too low throughout. They assumed a core to itself, and a busy machine has two threads on each.

## The remedies

| remedy | fate |
| --- | --- |
| `MergeTimes`; cutoffs by an epoch's bytes; skipping hopeless merges; rationing revisions by their times; a scanner's estimate of what it can scan | Deleted. Skipping merges is what kept a storm at one share for good |
| A provisional merge | New. It ends [R-17](bugs/R-17-slow-merges-forgotten-too-soon.md) with no history, and its answers are ready at the cutoff when a straggler never comes |
| `LastResort`, `SoloMerge` | Kept for small epochs, where an aggregator can merge its whole share, and where narrow links and stalls would otherwise cost the deadline. A large epoch has neither |

**The provisional merge first made the storm worse.** At full size on 24 cores (`lab bench storm-up --profile kestrel --fault kill-two --recorded`), the storm's merges took 650 to 890 ms, with every switch.
After the kill all 4,000 were whole at 1.93 s. But a provisional merge had begun at 1.45 s, and solo merges joined both at 2.2 s. None ended before 4.4 s, the answers had 87 switches, and revisions followed.
The next epoch's decoding had waited meanwhile, so it went the same way, until starved merges held the whole pool. Three survivors have little to spare: workers got two fifths of their time.
So a large epoch now gets one merge and nothing beside it, revisions yield to decoding, and an evicted epoch's merges end. The price is that such an epoch is late, and not partial, if its merge cannot end in time.

That, with the switches' smaller closing reports, ended the collapse. One run at `3d1644f6`, on a quiet machine, had every switch and 99% `ok` in every epoch, and no wrong answer.
The storm's answers took 1.0 to 1.6 s, but 2.5 s at the kill, and 3.5 s when the two came back. Calm `kestrel` took 400 ms and 27 to 32 CPU-seconds. **The targets of 1.5 s, 250 ms and 18 s are missed.**
The 3.5 s is probably the first merge of two cold JVMs, which reduce a full share of partitions at once; no log of that run was kept. One that returned while the other was still out also took over spare copies for nothing, which has been mended since.

## What is left

- A key a hundred times above its threshold brings a hundred times the coupons that it needs. Counting each heavy key at a level of its own would cut them about fourfold (arithmetic, for Zipf 1.1). `DistinctBound` already pays for a union over levels, but intervals would widen.
- A merge still has seven hops, and a revision still exchanges all candidates' counts: it decodes only what it adds, but merges for 3 s of processor time.
- `TimeBudget` keeps 22 ns to scan and 45 to decode. Lowering them would make the tuner thin a storm less.
- A first merge after a start takes three times as long as a warm one. 1.5 s of warm-up is too short for the compiler.
- Sliding windows can keep each partition's `BucketTotals`, which add up across epochs if a query's seed is fixed. Early notices can read `MeasurementRows` in the open epoch, as it is safe for any thread.
