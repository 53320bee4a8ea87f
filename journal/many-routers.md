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
