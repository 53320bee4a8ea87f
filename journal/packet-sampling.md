# A fair rival

The results are in [the comparison](../docs/comparison.md). This is how pmacct 1.7.7 came to be set up as it is. Measured on a
32-core AMD EPYC VM, shared with other work, with `./highwater lab compare`.

## The problem

A rival that is set up badly proves nothing. So beside pmacct we score a collector that loses nothing of the very same samples. Any gap
between those two columns is our fault or pmacct's, and not sampling's.

## What we tried

| attempt | what happened |
| --- | --- |
| one- and two-byte counters, for 17 bytes a sample | every count came out as 0. With four bytes each they are read, and a sample takes 22 |
| `print_history: 5s` | ignored with a warning: it must be whole minutes. Purges fell a second or two after the close |
| no history, bins by arrival, `print_startup_delay: 4` | purges begin within about 20 ms of the close. Epochs' packet totals were within 0.2% of the samples' |
| `dst_net` with `networks_mask` | every key was 0.0.0.0, until `dst_mask` was among the primitives too |
| 300,000 samples a second, 512 MB pipes and 524,287 cache entries for each of 8 plugins | 58 s of CPU for its start and three epochs |
| 150,000 a second, 64 MB pipes, caches sized by plugin | 15 s for the same, and about 3 s an epoch once running |

We did not search for the most that pmacct can take. The column of full uplinks shows what more samples would buy: over seven times as many
nearly cure the customer that enters at few switches, and do not cure the small filters whose traffic crosses busy ones.

A plugin gets samples only when a buffer is full, which would put a thin stream in the wrong bin. So filtered plugins have buffers
of 512 bytes.

## What it showed about Highwater

- In the first runs Highwater missed all 144 superspreaders, because it *refused* the query: admission put its cost at 1.35 MB an epoch on
  a busy switch, of 1.06 MB. A refusal is scored as missing every key. With a tighter encoding of pairs it was 1.18 MB, and after admission was calibrated the query
  fitted and made no mistake.
- A switch sends 7.5 kB an epoch with no query standing. That is over 60% of the bytes for 49 sums, and the first thing to cut.
- One run of `lab compare bytes` on 4,000 switches met a load average of 140 on 32 cores. No answer was both in time and `ok`, and the logs held over ten thousand
  broken TLS connections. We discarded its figures.
