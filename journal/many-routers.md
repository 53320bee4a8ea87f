# How many routers one process carries

## The problem

The `sampled` profile had only been handed to switches as records. `lab/collector-load` sends it as sFlow datagrams, from an address for each router, to one port of one real switch process.
With 500 routers every answer was `no_data`.

## What each change gained

Each row is one run of 8 epochs, and includes the rows above it. The sender, the collector and a coordinator shared three cores, on a machine with a load of 20 to 65. The packet path changed between the runs too.

| 500 routers, 500,000 samples a second | incomplete, of 4,000 | samples counted as lost |
| --- | ---: | ---: |
| at `a4e86f37` | 4,000 | 46.8 million |
| a hash table finds a datagram's router, and routers are told the time every 20 ms, not after each read | 4,000 | 14.4 million |
| G1 in place of a single switch's serial collector, which had taken over a third of a core | 428 | 724,000 |
| JVM options of its own, since a fixed young generation of 64 MB grew the heap to 12 GB | 311 | 555,000 |
| a listener is polled as a file is, not every 10 ms | 33; 203 in a second run | 68,000; 191,000 |

So 500 do not fit those three cores, where the collector got 1.6 and the socket's 4 MB overflowed. **300 do:** in two runs, the last at `432ba9ce`, all were in every first answer with no sample lost, on 1.02 and 1.06 cores and 2.0 and 2.3 GB.
The longest waits were 554 and 392 ms. Contributors and losses were checked, and the answers' keys were not. The profile's 1,000 routers were not run.

The socket's thread took 0.38 of a core for 300 routers, which is 9 µs a datagram. By extrapolation one port ends near 700 routers, and each further port has its own thread.
The lab's agent sends parsed IP fields and no counters, so real agents will cost more.

## The mix

Of its 500 queries, 43 were admitted as asked, and 146 at the threshold that their refusal offered. Samples cannot serve the 80 distinct counts. The other 231 are sums with too few samples, nearly all shares of one customer's traffic.

At first only 60 were admitted, at thresholds of many Tbit/s. Admission prices recent losses, and took those of epochs from which their routers were `missing` anyway. A listener no longer reports those.
Losses that were in a bound still count, so offers are poor for about 15 s after a cold process has dropped datagrams.

## A thousand routers

`lab/collector-load 1000 DIR 8` failed on five cores, three of which other work was using too. Its wait for a quiet start was cut to a minute. The collector got 2.2 cores and took 3.3 GB. 7,508 of 8,000 router epochs were incomplete, and 5 million of 40 million samples were counted as lost.
The sender stalled too, so this does not show the collector's limit.

## Decoding on the switches' threads

**Outcome.** One port carries 2,000 routers, if its socket has the 32 MB that the guide asks for. The limit was not found.

One thread decoded every datagram. Three fifths of its time went to that, much of it to fetching each router's state from memory for seven samples. Now it only copies a datagram, with its times, into the router's `Inbox`. The switch decodes about 30 at a time, on its own thread.
Several sockets with `SO_REUSEPORT` were only reasoned: they would reorder a router that changes its source port.

Each row is one run of 6 epochs on a 32-core AMD EPYC VM, two or three at a time. Each had 8 to 16 cores for its collector, sender and coordinator. Contributors, losses and statuses were checked, and the answers' keys were not.

| routers | socket, MB | decoded by | queries | cores; at the socket | gaps | first answers |
| ---: | ---: | --- | ---: | --- | ---: | --- |
| 2,000 | 32 | the socket's thread | 235 | 3.9; 0.94 | 588,965 | all `no_data` |
| **2,000** | 32 | switches (`ade050ff`) | 256 | 4.2; 0.71 | 0 | all `ok`, with every router |
| **1,000** | 32 | switches | 226 | 2.4; 0.46 | 0 | all `ok`, with every router |
| 1,000 | 4 | the socket's thread | 187 | 2.2; 0.73 | 15 | all `ok`, with every router |
| 1,000 | 4 | switches, from an object for each datagram (`c907dfb2`) | 180 | 2.4; 0.44 | 2,830 | every router, but 38% `ok` |
| 1,000 | 4 | switches | 224 | 2.4; 0.46 | 3,046 | every router, but 20% `ok` |

So the earlier failure with 1,000 was for want of cores. And **with 4 MB the new design lost more than the old.** That holds about 45 ms of these datagrams, and on three cores a collection took 10 to 40.
Surviving datagrams were blamed for longer pauses, but buffers that are used again changed nothing. The cause is not known. On three shared cores it went the other way: 500 routers had 566 gaps before, and none after.

Admission prices recent losses, so the runs' thresholds differ, and their shares of `ok` compare poorly. The runs at `ade050ff` submitted the mix in two batches.

**A cold listener still drops datagrams,** and counts them. At 600,000 samples a second one lost about a second's worth, nearly all in its first 2 s, with tiered compilation or without. With 1,000 routers the losses had ended when all had reported traffic, and with 2,000 about 10 s later.
