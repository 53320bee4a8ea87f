# Vector loops

**Outcome.** Selecting from a full link's packets, with 495 queries of `carrier`, takes 30 ns a packet where it took about 55. That is still nearly three times the roofline.
Only two loops use the Vector API. The compiler vectorizes the rest, from one definition of each hash.

All times are from one AMD EPYC (Zen 5) VM of 32 shared processors, at a load of 25 to 90. One build varied by a factor of two between runs, and a core was about half as fast as when idle.
No ARM machine was tried: `-XX:MaxVectorSize=16` stands in for its width.

## The problem, and the roofline

A 100 Gbps link leaves a core 83 ns for a packet. Every packet must be classified, since totals are exact, and hashed, since any pair may be new. A prototype that knew only the standard mix's filters did that in
34 cycles with AVX-512 (11 ns), and 60 with AVX2. The product's loops were already short and free of branches, but about fifteen of them ended in the same step: append to a list, and move its end by 0 or 1.

## What each kind of loop costs

Nanoseconds an item, in loops of 256, at best:

| | AVX-512 | AVX2 | SSE | first compiler (C1) only |
| --- | ---: | ---: | ---: | ---: |
| keep some items: plain | 0.52 | 0.52 | 0.55 | 1.2 |
| the same, with `compress` | **0.06** | **0.16** | 7.7 | 79 |
| read a table: plain | **0.30** | 0.38 | 0.32 | 0.8 |
| the same, with a gather | 0.38 | 0.33 | 8.8 | 36 |
| a pair's hash in one plain loop, which is too long to be vectorized | 1.59 | 1.60 | 1.62 | 2.2 |
| the same, in the Vector API | 0.19 | 1.32 | 2.6 | 120 |

So `compress` is the gain, and gathers are none. The hash needs no second definition in the Vector API: cut into two short loops, it is vectorized as it stands.
And the API is a disaster wherever it is not compiled to instructions. `Lanes` therefore has a plain loop beside each vector loop, and uses vectors only if they have 256 bits and the JVM's options ask for them.
Unit tests and small labs, which run under C1, never load the API.

## The design, and what each part gains

Sums and distinct counts had three ways to select between them: for filtered sums, for the others, and for pairs. Now one `Sieve` serves all. A record has an int of coarse *levels*, a measurement has a cut on one of them,
and the few candidates are then decided exactly, so coarseness costs time and never accuracy.

These are profiles of the front end alone, in ns a packet, on batches that stay in the cache. The runs' loads differed, so only large changes mean anything.

| change | before | after |
| --- | ---: | ---: |
| a single packet adds to one word of its class's totals, not three | 4.6 | 2.3 to 3.1 |
| the flow sample's thinning, in loops that are vectorized | 2.9 | 1.0 |
| small tables of a group are read by interval, with no table of columns; the protocol's interval is computed | 6.0 | 3.2 to 4.2 |
| priorities from half-precision bits, not from doubles' | 3.8 | 2.5 |

Both families of addresses now share one trie, and threads share working space among their switches. Those were not timed apart from the sieve.

| the whole front end, best of 2,344 rounds | `e8844c65` | `7c66065b` |
| --- | ---: | ---: |
| AVX-512 | 41 to 49 | **30** |
| AVX2 | 49 | **39** |
| 128 bits | 49 | **49** to 55 |
| AVX-512, without the Vector API | | 50 |

The old figures leave out the selection for unfiltered sums, which was part of counting, and was worth 6 to 8 more in its profile. The new ones include it.

## What it costs elsewhere

An unfiltered sum's update now passes through the general list, which costs about 4 ns more than the old runs did. With the old counting, which made several times as many updates,
a whole epoch was therefore no faster: 227 to 263 ns a packet against 173 to 234. The gain needs the higher sampling thresholds that a fast link now begins with.
A `kestrel` switch (`PacketPathBenchmark`, side by side, one run each) went from 2.9 to 3.7 million records a second, from 2.9 to 2.7 with AVX2, and stayed at 2.5 with 128 bits.
The API costs memory: a warm-up peaked at 86 MB with it and 80 without, and a real `kestrel` switch at 101. So a switch with a process to itself takes it up only once an epoch has 3 million records,
after another thread has had the loops compiled. Lighter ones keep the plain loops, and so forgo that 3.7 million. The JVM also prints a warning that cannot be turned off.

## What failed, and wrong guesses

- **That any short loop is vectorized.** JDK 25 does not vectorize a double's bits, nor a shift by a varying count. Levels by doubles (`d3d4304a`) and by leading zeros (`ab49ce9c`) both ran as plain loops. `Float.floatToFloat16` is vectorized, and is a logarithm.
- **A flat table of ports** (`d3d4304a`) took 1.5 ns a packet alone, but 5.9 beside the counters and a stream of packets. Pages of 64 ports take 4 to 4.5 in both.
- **Raising `LoopUnrollLimit`** vectorized one more loop. Splitting that loop did the same with no option.

## What is left

The profile is flat. Table reads take 12 ns, the class test and expansion 7, the exact decisions 3, totals 3, and IPv6's scalar hashes 3. The prototype did better by knowing the mix: one group for all services, and no prefix over 32 bits.
A link's first epoch costs about 30 ns more, since the flow sample is not thinned until it knows the traffic.
