# Pairs that were sent only to be discarded

## The problem

In a tenfold storm's first epoch on `kestrel`, switches sent 227 million pairs, of which 5 million were below their final cut. "Over 2,000 destinations" alone sent 162 million, and ended at 1/10,600 of its planned probability.
Printing each count's levels showed three causes.

1. No count may be thinned until it has passed its envelope. By then the busiest switch had filled its uplink for the rest of the epoch, with frames that could not be withdrawn. All later pairs had to fit into almost nothing.
2. Beyond that limit a last resort halved *every* count with each 4 kB, so 59 counts were thinned.
3. The tuner charged what was already spent against the merge budget, so its late cuts were deep too.

The merge uses the lowest cut of any switch, so one switch's deep cut discards what 4,000 have sent.

## Options

| option | verdict |
| --- | --- |
| Thin on a forecast, before the envelope is passed | Breaks promise 5 when a burst stops. Doing so only after a storm's epoch was [Q-9](bugs/Q-9-fallen-traffic-is-degraded.md) |
| Queue encoded packs, and filter them by the new cut on their way out | Written, and dropped unrun. It reads the send buffer, which makes that a sample of 2.5 MB outside the counters |
| **Pack by (count, octave of the hash), send the lowest first, and discard whole packs by their labels** | Chosen. A wrong guess costs bytes, and never lowers a cut |
| Do that always | A key is then written once for each band. In a tripled storm a pair took 4.2 bytes for 3.6 |
| Do it from twice the last epoch's pairs | A tripled `kestrel` passes its envelopes only after 4.4 s, too late to hold anything back. **From four times,** or when the uplink cannot keep up |
| Halvings, with a grace for bystanders, when a burst defeats the forecast | Replaced. **Without room nothing is packed,** and the packer keeps a sample of a fixed size, from which floods are dropped first. That cured [S-7](bugs/S-7-burst-before-the-close.md) |

`PairThrottle` now has one order of shedding, one forecast and one backstop, applied alike to bytes and to decoded words.
