# Against packet sampling

Most operators answer questions like ours by sampling packets and adding them up in a collector. `lab compare` runs that beside
Highwater on the same traffic. In short: **for large shares of all traffic, sampling is already right and is simpler.** Highwater
earns its place on small filters, low thresholds and distinct counts, and by saying how far each answer can be trusted.

The first two tables are single runs on a 32-core AMD EPYC VM that was heavily loaded by other work, so take CPU and wait as rough. What was
replayed is a twentieth of [`wide`](../../docs/reference/workloads.md): 200 switches, two of them at 200,000 flow records a second, and about
4.5 million packets a second in all.

## Keys, bytes, CPU and wait

```
./highwater lab compare --seed 1
```

Seven queries for 12 epochs, with two spread attacks and their decoys. A key is *due* above (1 + ε) times the threshold, and *false*
if it is listed below (1 − ε) times it. Cells are keys **missed / false**.

| query | ε | due | Highwater | pmacct | its samples, lossless | full uplinks, lossless |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| /24s above 1% of bytes | 0.1 | 98 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| sources above 0.1% of packets | 0.2 | 837 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| /24s above 0.025% of bytes | 0.25 | 4,212 | 0 / 0 | 9 / 6 | 9 / 6 | 2 / 1 |
| hosts above 1% of NTP replies | 0.2 | 61 | 0 / 0 | 5 / 40 | 5 / 41 | 9 / 49 |
| /24s above 1% of what a median customer sends | 0.1 | 191 | 0 / 0 | 28 / 35 | 26 / 33 | 3 / 1 |
| hosts above 1% of what it receives | 0.1 | 165 | 0 / 0 | 22 / 72 | 22 / 72 | 14 / 37 |
| sources with over 2,000 destinations | 0.25 | 144 | 0 / 0 | 38 / 1 | 35 / 3 | 72 / 0 |
| upstream an epoch | | | 4.1 MB | 18.8 MB | | 106 MB |
| collector CPU an epoch | | | 3.7 s | 2.9 s | | |
| wait, median / longest | | | 149 / 260 ms | 430 / 3,946 ms | | |
| sampling, 1 in | | | | 18 to 142 | 18 to 142 | 1 to 104 |

pmacct's longest wait was 1.1 and 1.5 s in two earlier runs on a less loaded machine. Its errors are those of sampling itself: a collector that loses
nothing does no better with the same samples.

### How pmacct was set up

- `nfacctd` 1.7.7 from Debian, with a print plugin for each aggregate and its own filters and masks. The configuration is left in the run's directory.
- It gets one IPFIX record for each sampled packet, of 22 bytes for IPv4 and 46 for IPv6. That is the tightest form that we found it
  to read; sFlow would take several times as much.
- Each switch has its own rate, as high as 2 Mbps allows on average. Rates are then capped so that pmacct gets 150,000 samples a second
  (`--samples-per-second`). Nothing paces the samples, and a busy switch's peak second reached 258,000 bytes.
- Its bins by timestamp cannot be shorter than a minute. So it bins by arrival, and is set to purge as each epoch closes.
- Its wait ends when its files are written. Reading them and applying thresholds is charged neither to its wait nor to its CPU.
- A distinct count cannot be scaled up from a packet sample. Every sampler is given the one cut-off that proves best *in hindsight* in each epoch.
  Full uplinks do worse there because their rates are more uneven: a decoy at quiet switches is seen whole, and a real spreader at a busy one is not.
  One rate for all switches was not tried.

"Full uplinks" is an ideal: 19.4 bytes a sample, no headers, and a collector that takes a million samples a second.

## Bytes at equal accuracy

```
./highwater lab compare bytes --profile wide,switches=200 --seed 1 --epochs 3
```

Here sampling is tuned down to the least that meets each query's epsilon and delta, by Chernoff's bound, switch by switch. Its bytes are
computed, at 19.4 a sample. Highwater's are measured, with framing and TLS. Within 2 Mbps, sampling can give that guarantee for 49
of the standard mix's 420 sums on this network, and for about 125 on all of `wide`.

| standing | Highwater | tuned sampling | ratio |
| --- | ---: | ---: | ---: |
| no query | 1.51 MB | 0 | |
| the 18 unfiltered sums among the 49 | 2.22 MB | 3.99 MB | 0.56 |
| all 49 | 2.46 MB | 24.4 MB | 0.10 |

Most of Highwater's bytes there were a fixed cost of 7.5 kB a switch in each epoch, which has since been cut to 1.6 kB.

### On all 4,000 switches

```
./highwater lab compare bytes --profile wide --seed 1 --sets none,all --epochs 3
```

This is one run at commit `74932ab`, on an otherwise idle 32-core AMD EPYC VM. Sampling can answer 126 of the sums in it. All 126 were admitted, and every answer was `ok`.

| standing | Highwater | tuned sampling | ratio |
| --- | ---: | ---: | ---: |
| no query | 6.1 MB | 0 | |
| all 126 | 75.1 MB | 115.3 MB | **0.65** |

**The target of a fifth is missed at full size.** Highwater's bytes grow with the number of switches, and the samples that a share needs do not.
The ratio was 0.82 at `4772779`, and **better at `33dc930`:** 0.58, from 63.7 MB for 125 sums. Sums have since come to be flushed before the close, which may be the cause;
it was not measured apart. The tables for 200 switches are older, and were not measured again.

## Where sampling wins

- **Large shares.** It made no mistake on the first two queries, and needs nothing on a switch but a sampler, which switches have.
- **Few, broad queries.** Highwater's fixed cost alone can exceed all that sampling needs.
- **CPU at this size.** One pmacct used less than three replicated coordinators. It has no failover.
- **Questions asked afterwards.** Stored samples can answer a query that nobody had thought of. Highwater measures only what stands.
- **It never refuses.** It also never says that an answer is too rough to trust.
