# The packet path

## The problem

A 100 Gbps link is 12 million packets a second, so a core has 83 ns for each. With the standard mix, a record of a
`kestrel` switch matches 5.7 filters, 38 sums and 11 distinct counts. The first version took about 930 ns
(`PacketPathBenchmark`, 4-core AMD EPYC VM). [Performance](../docs/performance.md) has the final figures. **The target is
missed by a wide margin.**

## What was tried

The machines were shared, and the same build varied by a factor of two between runs. So the later rows are the best
epoch of 80, in thread CPU time, and small differences mean little.

| change | ns a record | |
| --- | --- | --- |
| a record at a time: classify, then loop over each match's measurements | 930 (mean) | |
| a column at a time, appending to lists instead of branching; the benchmark also given realistic tuning | 770 (mean), 390 to 430 (best) | kept |
| table probes without branches, a round for the whole list | 365 (best) | kept |
| transparent huge pages | 359 (best) | kept for coordinators and packed switches |

**On a quiet machine, with the same harness on both sides, all of that is worth little:** 1.70 to 1.89 million records a second with 500
queries, and 11.7 to 21.2 with one. Part of the fall in the table came from changing the harness and the statistic. In between, the gates were
also made finer to gain capacity, and the pair hash stronger; we did not separate those from the gains.

## Wrong guesses

- **That mispredicted branches were the bottleneck.** One costs 7.7 ns here, and the first version had dozens a record.
  Removing nearly all of them gave far less than that sum. The cores are shared with other threads, so the number of
  instructions counts for as much as their latency.
- **That the gate would spare the table.** At the end of an epoch it does: 0.4 updates a record for all 30 unfiltered
  sums. But it follows a lower bound on the epoch's traffic, which starts at nothing. We counted 5.0 updates a record
  on average, 2.7 of them in the first half second. With their sweeps they are more than half of the time.

## What would reach the target

The cost is in the design and not in the loops.

1. Open each epoch's gates from a forecast. By the counts above that leaves about 2 updates a record. We did not, because a
   collapse of the traffic would then degrade answers inside their envelope. It would be a fair trade on a switch that
   cannot keep up anyway.
2. Hold gated records, not keys, until the gate is known: one record stands for 30 table entries.
3. Split classifying, sums and pairs over three threads. They share only the counter budget.

None of these was built. Until then a full link carries the two example queries on one core, and little more.
Admission did not know that at first. On `dense` it let in 189 queries, every switch fell behind for good, and every
answer was `no_data`. It now has a budget for a switch's processor, from the rough costs above.
