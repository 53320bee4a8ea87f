# Error as a budget that switches earn

## The problem

A share's threshold is known only when the epoch has closed, but switches must drop and round counts
long before. The starting design has coordinators send each switch a threshold and a probability for each
measurement, from the last epoch's traffic. That is 2 million figures an epoch, and they are wrong after a
surge, a collapse, an idle start or a change of entry points, which are just the moments that matter.
Promise 5 allows no degraded answer *below* the envelope, so a collapse must be survived too.

## Options

Only the last was built as the product. The others were compared on paper first, and the simple ones
later in the [policy simulator](policies.md).

| option | for "above 1% of bytes" at 0.1, over 4,000 switches | why not |
| --- | --- | --- |
| sample with one quantum, from a forecast | about 430,000 reports | a fall to a fifth widens the bound by √5; a customer at 3 switches takes half their uplinks |
| Misra-Gries everywhere | 500 counters and up to 2 million reports | needs no forecast, but errors add up instead of cancelling |
| count exactly, and round each key once at the close | at most 150,000 reports, if the quantum goes with √(own traffic × total) | busy switches cannot count exactly |
| **let each switch blend the last two** | | |

The blend seemed to need a global decision, because the bound has a square root in it: slack + √(variance).
But a Chernoff bound at a *fixed* tilt is linear in both. A linear budget can be dealt out in proportion
to each switch's own traffic, which adds up to the whole wherever traffic enters. So a switch earns credit
as packets arrive, and spends it on whichever buys the coarser count. A customer at three switches gets
deterministic rounding, and one at 4,000 gets random rounding, with nobody deciding so.

All that coordinators need to send is a *lower bound* on this epoch's traffic so far, which prices the
variance. It is one message of about a kilobyte, the same for every switch. Being a lower bound, it cannot be
wrong, only old. It leaves out the largest switch, so that it stays true when any one switch dies.

The same idea shares memory. There is one table for all sums. A sweep takes each measurement's affordable
threshold off its counts, and whatever survives keeps its counter. No allocator has to guess.

[docs/accuracy.md](../docs/accuracy.md) has the proof.

## What it costs

**Processor time early in each epoch.** The gate that spares most records a table update also follows the
lower bound, so it is wide open until the first tuning arrives. On a `kestrel` switch we counted 5.0 table
updates a record, 3.3 of them in the first second. A forecast would remove most of those. We kept the
guarantee and took the cost: see [the packet path](packet-path.md).

## Wrong guesses

- That a union over the key space would do. It makes the logarithm in the bound about 37 instead of 21. Giving
  each key a share of delta in proportion to its own value removed that, and is simpler to prove.
- That the same constants would serve every delta. At delta 0.5 the first test failed: the bound for a key of
  one byte swamped the threshold. The tilt is now planned for a delta no looser than about e⁻¹¹.
- That the mix would fit as it stood. It did not on `wide`'s busy switches, where about 400 of 500 answers were
  `ok`. Cheaper pairs, and lending light switches' credit to busy ones, [narrowed the gap](capacity.md) but did not close it.
