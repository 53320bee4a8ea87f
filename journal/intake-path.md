# The path of an exported record

One core took a third as many IPFIX records as nfcapd ([input-speed.md](input-speed.md)), and the aim is twice as many, for sFlow too.

## The socket

A C program read datagrams of 1,400 bytes, which another sent evenly over loopback. The figures are nanoseconds of the reader's processor time for a datagram, from single runs at a load of 100 on 32 cores.

| the reader | 10,000 a second | 40,000 a second |
| --- | ---: | ---: |
| `epoll_wait`, then `recvfrom` until empty | 4,010 | 3,440 |
| the same with `recvmmsg` | 3,880 | 3,460 |
| `recvfrom`, and a sleep of 1 ms | 2,080 | 1,140 |
| `recvmmsg`, and 1 ms | 2,300 | 1,260 |
| **`recvfrom`, and 4 ms** | **1,300** | **940** |
| `recvmmsg`, and 4 ms | 1,520 | 1,000 |

**`recvmmsg` gains nothing,** though the last entry expected it to be needed. The cost is the waking, and then the kernel's work for each datagram, and not the entry into the kernel.
So the listener stays on Java's channel, and sleeps once a pass has found several datagrams. It sleeps for as long as a burst of 10 Gbps would take to fill the buffer that Linux granted, and at most 4 ms. With Linux's default limit that is 0.2 ms.
