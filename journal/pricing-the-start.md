# Pricing the epoch's start as it really is

**Outcome.** A capture's start is priced as cold again, since the lower price [broke promise 5](#the-forecast-broke-the-promise). The sections before that one describe the design at `118fae26`.

## The problem

A share samples most records at an epoch's start, and a capture must keep up with that moment. Admission priced it as if the switch presumed nothing, although a fast switch presumes a twentieth of the last total.
So `carrier`'s unfiltered sums cost 78 times as much captured as replayed. A deeper buffer even admitted fewer queries, and a quiet network took only 135 broad shares of bytes ([T-991](bugs/T-991-few-broad-shares-of-bytes-fit.md)).

## What is admitted

These are queries of the mix, at a headroom of 1.25, from admission alone. The numbers in the heading are the packets that may wait. `capture://` holds 486,000 with its queue.

| change, each with those above it | seed | `carrier`, 324,000 | `carrier`, 1.66 million | six links of `dense`, 1.66 million |
| --- | ---: | ---: | ---: | ---: |
| before | 5101 | 392 | 327 | 115 |
| a switch that was fast presumes a twentieth | 5101 | 258 | 428 | 347 |
| so does any switch, once it has seen that it is fast | 5101 | 258 | 492 | not run |
| `QueryAllowance` limits the first queries, and holds at every capture | 5101 | 437 | 492 | 357 |
| a capture without a queue is priced as before | 90417 | 390 | 492 | 361 |

| in the end, seed 90417 | replayed | 486,000 | 3.45 million |
| --- | ---: | ---: | ---: |
| `carrier` | 492 | 488 | 492 |
| six links of `dense` | 397 | 357 | 366 |
| `kestrel`, seed 5101 | 500 | 500 | not run |

The targets were 492 and 390. **`dense` misses its target.** Its start really takes about three times the mean pace, and promise 5 allows no larger presumption. Other constants for `QueryAllowance` gave 280 to 363.

- **A lower price first admitted fewer queries.** Expensive sums that the fast links had refused now fitted there, and took the whole processor of the light switches, where no allowance held.
- **The first twenty queries could each take all that was free.** Now the nth may take 4/n² of it. Limiting them like all others gave 363 on `dense`, but would refuse a lone strict query on an empty link.
- **The price at first needed a million waiting packets,** and the capture turned out to hold 486,000. A switch now presumes once 100,000 wait.

## A slow flood presumes nothing, and need not

Under a million packets a second, a switch may not presume. It was priced as counting every packet for every sum until its first tuning.
But tunings come by the clock. However many queries stand, a switch can do only 300 ms of work in those 300 ms, and it then counts the rest by the network's traffic so far.
So where that many packets may wait, the price begins at what the switch will know by then. That took the broad shares from 135 to 390 with the first tuning alone, and to over 400 with a second.
`ConfinedFloodTest` runs them through floods of 4.9 and 9.9 million packets, on a virtual thread that takes admission's prices.

## A link that rises from idle

The lower price holds only if such an epoch is no more expensive. It was far more, and it was degraded too, even with unlimited time.
These runs are of one link of `carrier`, in virtual time, with packets from memory. The figures are queries degraded inside their envelopes.

| change, each with those above it | this link was idle | the whole network was, or the switch is new |
| --- | ---: | ---: |
| before | 17 | 22 to 32 |
| a link that has been fast presumes once its pace shows | 12 and 0 | 11 and 28 |
| its packer gives counters to the sums at once, not in the next epoch | 0 | 0 to 14 |
| with 100,000 packets waiting, it samples by a forecast | 0 | 0, in every run |

The forecast is a twentieth of the link's own pace, times the envelope's usual ratio of the network to its busiest switch. It is taken only when the switch would otherwise drop packets.
The true totals overtook it within 1.7 s. **If the traffic stopped sooner, or one link rose alone in an idle fleet, shares could be degraded.** A replayed switch has no queue, so it keeps the row before.

Sampling by the totals in the queue needs no forecast, but was only reasoned about. They are at most 40 ms of one link, and the thresholds need 250 ms of 140 such links.

With each batch charged at admission's prices, the switch was at most 8 ms behind in those epochs, which is a fifth of what the capture holds. A steady epoch was under 1 ms behind.
Six links of `dense` were merged, with 361 queries and the forecast at 250,000 waiting packets. All answers were `ok` in a first, a steady and a risen epoch, and the oracle found none wrong in the last.

## The forecast broke the promise

A burst of 100 ms on an idle network degraded 170 of those 488 queries ([PF-954](bugs/PF-954-a-short-burst-defeats-the-forecast.md)). No guess about the rest of the epoch, or about other switches, can be safe, since a sampling threshold cannot fall again.

| option | why not, or what it gave |
| --- | --- |
| forecast only the fleet's traffic so far, and not the epoch's | It fails when one link bursts alone |
| delete the forecast, and keep the price | The 488 queries fell 1,046 ms behind in a burst of 100 ms, where the buffer holds 39 |
| keep only the packets with the highest draws, and decide later | A true threshold so low samples nearly all 1.2 million, and the buffer holds 486,000 |
| wait for the first tuning, with progress that includes the queue | It takes 300 ms, which is 4.5 million packets with the headroom, at 14 bytes each. A digest has 16. Calculated, and not built |
| **price every capture's start as cold** | The 394 queries fell 1 ms behind |

Those backlogs are of `carrier,seed=90417` in virtual time, at admission's prices. A capture whose buffer lasts until the first tuning is still priced by what it knows then, at any pace. This is what admission takes:

| packets that may wait | any number (replayed) | 486,000, before | 486,000 | 2 million | 3.45 million |
| --- | ---: | ---: | ---: | ---: | ---: |
| `carrier`, seed 90417 | 492 | 488 | 394 | 408 | 416 |
| six links of `dense`, seed 90417 | 397 | 357 | 278 | 325 | 340 |
| `kestrel`, seed 5101 | 500 | 500 | 450 | 500 | 500 |

With [the queue priced for IPv6](bugs/PF-956-a-captures-price-is-not-its-own.md), `capture://` holds 283,000, and is admitted 390, 266 and 446 on those fleets. `xdp://` holds 740,000 with eight receive queues, for 398, 291 and 453, and 1.44 million with one, for 406, 317 and 461. All these take five cores.

**Both targets are missed.** On `carrier` 59 of the refused queries are shares without a filter, and each would count every packet until the first tuning.
On `dense` the cold price is too careful for today's traffic: its 357 queries fell only 1 ms behind. It also allows for growth and for smaller packets, which that run did not have.

## Envelopes below their thresholds

An alarm's threshold is often far above today's traffic, so every attack that it could list was outside its envelope. `ThresholdEnvelope` raises the envelope to the threshold times the headroom, in the shape of today's traffic, which is the shape that is priced.
Raising the busiest switch's limit to the whole threshold would promise what no switch had reserved. Traffic that has not been seen must never be refused, so its envelope is not raised. There the API, the console and the command line say `below_threshold`.
