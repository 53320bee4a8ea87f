# Counted losses go into the bound

## The problem

A switch that knew of any gap in unsampled input was `missing`. A prototype of the capture ring lost 70 of 10.8 million packets at 88% full, and each such epoch lost the whole switch.
One packet that was cut before its ports did the same to every query on ports. Both happen most under a flood, when the switch matters most.

## Options

| option | verdict |
| --- | --- |
| Add the loss to each measurement's slack | No. It costs bytes in every summary, cannot be amended once the summaries have left, and says nothing about a share's total. A distinct count's slack is in coupons, not items |
| Declare the packets as lost samples | No. That takes the switch out of distinct counts, and charges each packet at the largest size even where its bytes are known |
| Leave the switch out whenever its loss would degrade the answer | No. The switch under a flood is the one that loses, so that would hide the flood behind an `ok` |
| One term in the seal, applied after the usual bound | Chosen. It is certain, takes no part of δ, and serves sums, shares, samples and distinct counts alike |

A seal without a loss has the same bytes as before, so reports that the last release saved are still read. The packet path is unchanged.

## Three decisions

**`total` stays the sum of what was read, and the switch is named in `sampled`.** Programs take `total` as exact unless `sampled` is there. A new field would have made them wrong. An absolute threshold has no total, so nobody is named.

**The cutoff follows a loss only up to 2εT.** Centring the band on T moves the cutoff down by half the loss. A ring that drops more than 2T would then have every key in the network listed. Beyond 2εT no cutoff is `ok` anyway.

**Packets without ports lower only the keys that can hold them.** They are counted under port 0, so they can also make a key too large. Taking them off every lower end would let cut packets at one switch suppress the alert on an NTP flood at another.

## A wrong guess

`CountedLossTest` compares real meters and merges with a naive count of what flowed. One of its first 60 random cases failed: a packet whose protocol was declared unknown had lost its TCP flags too, and a filter on flags got a wrong interval.
An unknown protocol now implies unknown ports and flags. After that 90 cases of 80 queries each passed.
