# PF-955. One distinct count could make the gate pass a whole flood

While the gate had no example of a flood, it passed every packet that matched a distinct count whose shape of pair is rare in the plan. That cost the meter's time, and changed no count.

## How it showed

With `carrier,seed=90417` the gate passed 94% of a SYN flood, and 5% with seed 5101. A model that had not written the code found the cause, in virtual time, with a flood of one second.

| | shapes hashed | passed, of all the epoch's packets |
| --- | ---: | ---: |
| as it is, in three epochs | 3 | 77.7 to 77.9% |
| with `PairShapes.WORTH_HASHING` at 1, in four epochs | 4 | 11.9 to 12.1% |

## Cause

The count `spread-10`, of destination ports by source, matched the flood, and had too few others of its shape to be hashed for every record. Such a count has no level, so `Screen.listSampled` passes all that it matches. It sampled 37,500 of those 139 million packets.

A gate that has fallen a whole parcel behind takes an example, and `Screen.markSampled` then hashes every shape. The harness ended a parcel every 18,600 packets, so its gate never took one.
A flood that the gate keeps up with is passed in the product too, and so is one of several kinds. That was read, and not run.

## Fix

`Screen.listSampled` hashes the matching rows of such counts, as `PairHashSampler.pick` does. Lowering the constant would be no fix, since only four shapes have levels.
A count by labels or routing fields still passes what it matches. Its hash costs several times as much, and the meter's helpers share that work.

## Test

`GateTest.aLoneFilteredCountPassesLittleOfAFloodThatItHardlySamples`.
`LiveLinkBenchmark --flood syn --slower 14` showed no gain, in one run each at a load of 40: the switch took 8.8 cores before and 9.0 after. Admission now takes 412 queries there, and whether the gate had an example was not recorded.
