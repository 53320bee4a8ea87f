# Sites in the lab

## The problem

A carrier's coordinators and switches are spread over sites. One run with real switches on 46 machines, 90 ms apart, took 1,656 ms at the median, against 258 ms for recorded reports on one machine.
Most of that is TCP's slow start and the number of trips, so work on it needs real TCP over a real delay, on one machine, in every run.

## Options

| option | outcome |
| --- | --- |
| netem | The test machines' kernel lacks it. |
| a TCP proxy that holds bytes back | Each half of the connection sees a round trip of 0, so slow start costs nothing. That hides the largest effect. Not built. |
| `lab/round-trip`, our Python loop on one TUN device | One delay for all connections, on one thread. It stays for the log's own benchmark. |
| one TUN device for each site | The line must then read addresses, and needs a queue for each destination if distances differ. Not built. |
| **one TUN device for each direction between two sites** | The kernel's routing rules choose the device. The line reads no address, and each queue is first in, first out. |

The sites sit on the network that `--isolate` already builds: a namespace for each process, and a router in one more. So cuts, losses and narrow links work across sites unchanged.
A site is a /20, and a rule for each pair sends its packets through that pair's device. The line is in Java, with two threads for each direction.

`lab up` and `lab chaos` leave their clients outside all sites, since they check the deadline at every coordinator. `lab bench` puts them in the last site.

## How true it is

With 60, 90 and 120 ms asked, the kernel's least round trips were 0.2 to 0.8 ms longer. `SitesIT` holds a handshake to its sites' distance.

In the recorded runs of [the rough fleet](rough-fleet.md), a direction carried up to 660 MB in 5 s. The line then shares eight cores with the players and the clients.
Its worst lateness in each 5 s was 18 to 22 ms on average, and 124 ms at the most. So it adds some delay at a close, which we have not separated from the product's. Its heap has been raised since, and that was not measured.

## What failed

**Losing packets by turning offloads off.** TCP gives the device bursts of up to 45 packets, and dropping a whole burst is a far worse fault than losing one packet. So the first version had the kernel cut every burst apart.
At one loss in 10,000 the line then ran 64 ms late on average and 386 ms at the worst. The run had as few as 92% of the switches, and measured the line more than the loss.
Now `PacketLoss` cuts a burst only where a packet is lost, and rewrites its two parts' headers. At 0.1%, 200 MB arrived whole, with 122 drops among 148,257 segments and 129 retransmissions. The full-size run with loss has not been repeated.

**`nice` alone gave the line no priority.** Every process of a lab has a session of its own, and Linux's automatic groups share the processor between sessions first. The launcher now sets the group's priority too.

## What the product did across sites then

It knew nothing of [sites](sites.md) yet. The lab configured it for the longest round trip, or for its limit of 120 ms.

- **Recorded `kestrel`, smooth, three sites 90 ms apart** (`558cea73`, one run): calm epochs took 1,184 to 1,752 ms. The leader's site was cut off in 2,328 ms, with 97% of the reachable switches. In the two epochs after its return, revision 0 had 3,099 and 3,534 of 4,000, in 2,329 and 2,164 ms. No answer was wrong or missing. The run on 46 machines had 3,045 at the return.
- **`lab sim --scenario SITES --seeds 1-1000`**, with uneven round trips of up to 120 ms: 12 seeds failed, each because a healthy switch missed one revision 0. In ten that followed a one-way cut between two sites, mostly within 85 ms after a close. In two it followed a cut from the switch's home. No other promise was broken. This is [K-16](bugs/K-16-time-budgets-exceeded.md), so the test in the build demands every promise but that one.
- **`lab chaos --sites 3 --round-trip-ms 60,90,120`**, seed 5, with six switches and nine faults (lost sites, one-way cuts and killed leaders): every promise held, and the longest wait was 1,873 ms.
