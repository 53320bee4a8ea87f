# From the merge to the client

**Outcome.** An answer is rendered once, and the same bytes are replicated, stored and streamed. That takes 50 to 150 ms for 2,000 queries. A client leaves a silent coordinator after 750 ms, and resumes elsewhere with no gap or repeat.
The comparison of batching and compression was too noisy to rank them.

The parts:

1. [From the mergers to the clients](#from-the-mergers-to-the-clients)
2. [How a client notices a silent coordinator](#how-a-client-notices-a-silent-coordinator)

## From the mergers to the clients

### The problem

All of an epoch's answers appear within about 100 ms, in some 60 proposals, and the wait until a client has read them is the
number that the project is judged by. With 2,000 queries of 50 keys each, that is 9.5 MB of JSON to replicate, sync, store
and write to 200 streams.

### What was built

The merger renders each answer's JSON once. Beside it go the few fields that the state machine's rules need, so applying parses no
JSON, and a proposal that came second is turned down without being decompressed. The same bytes are then stored, served and
streamed, which also makes "never changes, on any coordinator" true by construction.

A stream has no queue, only a position. It reads on from the last 24 MB in memory, or from RocksDB if it is further behind.

### What was tried

`AnswerPathBench` runs three real logs (TLS, synced), state machines and APIs in one JVM, with 200 streams that share the queries
between them. It times each burst from the first proposal until the last client has read its last answer, rendering included.

```sh
mvn test -pl coordinator -am -Dtest=AnswerPathBench -Dsurefire.failIfNoSpecifiedTests=false -Dqueries=2000 -Dbursts=25
```

The variants were one-line edits of `Proposals` and `Bundles`, run in turn three times, with 150 ms between bursts. The
machine was a 32-core AMD EPYC VM shared with other work, at a load average of 28 to 50.

| variant | commands a burst | into the log | median of each run, ms | worst of each run, ms |
| --- | --- | --- | --- | --- |
| Zstandard level 1, up to 4 commands in flight (kept) | 17 to 19 | 2.4 MB | 53, 82, 150 | 237, 761, 861 |
| the same, uncompressed | 21 | 9.5 MB | 101, 67, 119 | 314, 668, 494 |
| 1 in flight | 8 | 2.4 MB | 56, 60, 47 | 86, 401, 166 |
| every proposal at once | 59 | 2.4 MB | 67, 100, 63 | 93, 323, 263 |

The runs of one variant differ by more than the variants do, so this does not rank them. It does show that the path takes
some 50 to 150 ms at four times the standard mix's number of queries, and that compression takes the log to a quarter.

I expected compression and a few commands in flight to win clearly. They did not, and one in flight had the best medians. Both
were kept for reasons that loopback cannot show, and that are reasoned, not measured. On a 1 Gbps link, a leader that sends
9.5 MB to two followers needs 150 ms, and 40 ms for 2.4 MB. With 40 ms between sites, each command that waits for the one
before it costs a round trip. The comparison should be repeated on a quiet machine, and between sites.

The cause of the worst bursts was not found. Besides the other work on the machine, the benchmark writes about 20 times as
fast as real epochs do, so RocksDB's flushes and the log's snapshots fall inside its bursts.

### Submissions

On three coordinator processes with four idle switches, 8 clients submitted 500 different queries in 4.2 s just after the
start, and the next two sets of 500 in 2.0 and 2.3 s (same machine, load average 57). That meets the 10 s that is needed and
misses the goal of 2 s. A submission took 41 ms on average, of which the log's append was about 32 ms.

I suspected the plan, which is copied at each submission. Timed alone, the state machine took 1.1 s of CPU for the first 500,
while the JVM was cold, and 0.17 s for the next 500. So the copy is not the limit.

## How a client notices a silent coordinator

**Problem.** A frozen or cut-off coordinator closes no connection. Its clients must move within the 3 s deadline, without a
gap or a repeat, and must not move merely because they are slow themselves.

**Options.** The plan was `java.net.http` with a timer watching when bytes last came. We dropped it before writing it: a
timer cannot tell a silent server from a slow listener or a paused client without further bookkeeping, and all streams would
share that client's one selector thread. A blocking read with a socket timeout has neither problem, since bytes that came
meanwhile are waiting in the socket. So a stream is a thread on `HttpURLConnection`, with a 750 ms read timeout: three
missed comments. Requests do use `java.net.http`. Its own timeout ends at the headers, so the client puts one around the whole reply.

A stream always names its first epoch. "From now" cannot be resumed if the coordinator dies before the first event.

**Measured** on a 32-core AMD EPYC VM, heavily shared (load average about 50). `highwater lab up --profile demo --seed 1
--switches-per-process 8`, 100 share queries, and one process with 200 streams of one query each, spread over the three
coordinators, by a one-off program around `HighwaterClient.follow`. One coordinator was frozen from 50 ms before a close until 3.5 s after.

| epochs | the slowest of the 200 streams, from the close |
| --- | --- |
| 13 without a fault at the close | 101 to 333 ms (the first was the slowest) |
| leader frozen, twice | 1,001 and 931 ms |
| follower frozen, twice | 848 and 950 ms |

No stream missed or repeated an answer, and none moved in the five epochs before the first fault. The 200 streams took 172 ms
of processor time an epoch, in a JVM that had just started. Most of the wait under a fault is the 750 ms itself. We did not try a
shorter one: comments also stop during an election, and by reasoning 500 ms would then move clients that are on a healthy coordinator.

`CommandLineIT` keeps the frozen case as a test.
