# Generated traffic, an exact oracle and a fair rival

**Outcome.** Traffic is a pure function of its seed, so the oracle can count any epoch again afterwards without a trace file. Every answer is checked for its form and for planted keys, and as many as time allows are counted exactly.
pmacct is scored beside an ideal collector of the same samples, so that a bad set-up cannot flatter us.

The parts:

1. [Traffic that is a function of its seed](#traffic-that-is-a-function-of-its-seed)
2. [Checking answers without disturbing them](#checking-answers-without-disturbing-them)
3. [A fair rival](#a-fair-rival)

## Traffic that is a function of its seed

Measured on a 32-core AMD EPYC VM, shared with other work.

### The problem

`wide` plays 16 million records a second on the machine that also runs the system, and `kestrel` 200 million. Trace files
for one run of 300 epochs would be terabytes. The oracle must still see exactly what the switches saw, afterwards, for any
epoch and any set of contributors. And a switch process has 96 MB in all.

### Options

- **Trace files.** Kept for small runs (`lab generate`), and ruled out for long ones by the arithmetic above.
- **A table of live flows at each switch**, with arrivals and departures. Not built: epoch 300 would need the 299 before it, and
  a million flows do not fit beside the switch.
- **No state at all.** Record `i` of an epoch hashes to a *slot*, a slot and the epoch give a *generation*, and those hash to
  everything that a flow is. Flows last because a generation lasts 1 to 32 epochs. Chosen. Skipping ahead is one multiplication.

### The number of address pairs

Every slot gets one record an epoch, and the rest fall on slots by Zipf's law. So the number of flows is exact. But popular
sources meet popular destinations twice, and there are fewer pairs than flows. Our first correction was a guess, and too
large. The second is fitted:

| records an epoch | records to a pair, first guess | fitted | wanted |
| ---: | ---: | ---: | ---: |
| 3,700 | 4.85 | 4.98 | 5 |
| 84,000 | 4.70 | 4.99 | 5 |
| 580,000 | 4.59 | 5.05 | 5 |
| 60 million (`dense`) | 50.8 | 59.5 | 60 |

### Speed

One thread generating `dense`, in nanoseconds a record. The machine's other load moved these by half.

| version | ns |
| --- | ---: |
| one branch-free method that does everything for a record | 44 to 68 |
| seven short loops over a batch, a cheaper hash, and a direct table for hosts | 21 to 42 |

We had hoped for under 20, and expected the first version to get there because it had no branches. We did not separate the
three changes of the second. At 25 ns, generating costs `wide` 0.4 of a core and a `dense` switch 0.3, and that is counted in the
switches' CPU time.

### The mix's thresholds

A threshold that never fires makes a query's answers trivially right, and one that scales with the seed would make runs
incomparable. So customers keep their sizes under every seed, and only their hot networks move. Absolute thresholds come from
a formula for the largest key (`Expectation`), times 0.25 to 0.9. The oracle then found a key above the threshold for:

| workload | unfiltered | customers | services | distinct |
| --- | ---: | ---: | ---: | ---: |
| `wide,seed=1`, one epoch | 46 of 59 | 220 of 240 | 114 of 120 | 79 of 79 |
| `wide,seed=2,switches=200`, three epochs | 49 | 240 | 120 | 79 |
| `demo,seed=2`, ten epochs | 59 | 230 | 120 | 76 |

The two example queries are left out of the counts. The mix was fixed before the system first ran.

### What went wrong

The small test of the proportional attack once reported that the attack was "not listed", with no wrong answer. The oracle
showed that the attack was the one at fault: on 16 uneven switches, three in four can carry under half of the traffic, and with
that seed it averaged 0.94 times the threshold where 1.5 was meant. Over five seeds it was 1.42 to 1.44 on all of `wide` with the other
planted traffic beside it. The test now uses equal switches, where it was 1.36 to 1.49 over 500 epochs.

## Checking answers without disturbing them

Measured on a 32-core AMD EPYC VM, shared with other work.

### The problem

A run of `wide` gives 150,000 answers about 24 billion records, and one of `kestrel` has a billion records in each epoch.
Checking them during the run would take the cores whose latency is being measured. Checking all of them afterwards would take hours.

### What we do

Clients stamp an answer and keep its bytes. After the run there are three checks, of rising cost.

1. **Form**, on every answer.
2. **Planted keys**, on every answer. Planted records have addresses that nothing else has, so their keys' true values follow
   from a few thousand records. We first meant to write a closed form for each key. Running the ordinary oracle over the planted
   records alone is less code, and covers every query whose key has an address.
3. **Whole answers**, for as long as is allowed, beginning with the epochs in which the traffic changed.

### The oracle's memory

A map of every key for every query was not tried at scale: 70 unfiltered queries over 16 million pairs would hold hundreds of
millions of entries. It is the second opinion in `OracleTest`. The oracle takes two passes, since generating a record again is
cheaper than storing it. The first bounds keys from above in hashed buckets, and the second counts only what could matter. A bucket
that is too full costs time, never truth.

### Its speed

All 500 queries on one epoch:

| version | `wide`, 80 million records | `wide,switches=200`, 4 million |
| --- | ---: | ---: |
| a switch to a thread; each record through all its queries | 22 s | 5.7 to 6.2 s |
| busy switches cut into stretches of time; unfiltered queries take a batch at a time | 15 s | 1.5 to 2.2 s |

The small network showed the fault in the first version: two busy switches kept two threads working while thirty waited.

So 30 s of checking covers every answer of a small run, and about a thousand of a `wide` one. The report says how many.

### One stream for each operator

A stream's queries are fixed when it opens, and churn changes an operator's. A stream for each query would have been simplest,
but makes 500 clients of 200. Closing and reopening would add a reconnection to the wait of whoever changed just then. So the new
stream opens a second before the old one closes, and an answer that is read twice counts at its first reading. Its two copies are
compared as well. This was reasoned, not measured.

## A fair rival

The results are in [the comparison](runs/against-packet-sampling.md). This is how pmacct 1.7.7 came to be set up as it is. Measured on a
32-core AMD EPYC VM, shared with other work, with `./highwater lab compare`.

### The problem

A rival that is set up badly proves nothing. So beside pmacct we score a collector that loses nothing of the very same samples. Any gap
between those two columns is our fault or pmacct's, and not sampling's.

### What we tried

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

### What it showed about Highwater

- In the first runs Highwater missed all 144 superspreaders, because it *refused* the query: admission put its cost at 1.35 MB an epoch on
  a busy switch, of 1.06 MB. A refusal is scored as missing every key. With a tighter encoding of pairs it was 1.18 MB, and after admission was calibrated the query
  fitted and made no mistake.
- A switch sends 7.5 kB an epoch with no query standing. That is over 60% of the bytes for 49 sums, and the first thing to cut.
- One run of `lab compare bytes` on 4,000 switches met a load average of 140 on 32 cores. No answer was both in time and `ok`, and the logs held over ten thousand
  broken TLS connections. We discarded its figures.
