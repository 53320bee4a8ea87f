# How a client notices a silent coordinator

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
