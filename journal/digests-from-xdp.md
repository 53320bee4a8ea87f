# Digests from XDP

**Outcome.** `xdp://` has a program in the card's driver write a digest of each packet. That takes 19 to 37 ns for a plain IPv4 frame, where the packet ring takes 290 to 370, and the counts equal tshark's.
**The target of 30 ns is missed on a busy machine, and by a random mix of tags, labels and IPv6,** which takes 43 to 61. Only veth pairs were tried, and no real card, so it is not the default.

## The problem

[The gate](the-gate.md) carries a full link from memory, but `capture://` took about 500 ns of the kernel for each frame, and its rings held 12 to 27 ms of such a link. A full link leaves 83 ns a packet, on one core.

## The roofline

A plain frame needs about 80 instructions, one cache line of the frame and a quarter of a line of the ring: 10 ns at 2.5 instructions a cycle, by estimate. On a veth the rest of Linux runs between two frames, so the program starts with cold caches and branch predictors.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| odd frames | The program digests only what is plain, and copies the first 256 bytes of anything else for `FrameParser`. Its lists of types come from that parser's own tests | A whole second parser would repeat the rules for pseudowires and extension headers. A packet ring for the rest would cost each frame a filter, and would see frames after GRO had merged them |
| time | The first frame in each tick of the kernel reads the clock. The tick is a plain load, so a plain frame makes no call. A stamp is up to one tick early, which is 1 to 10 ms | The first version called the coarse clock and asked for the frame's length, every time: 27 to 54 ns |
| rings | One for each receive queue, in an array that both sides map. A queue has one writer at a time, so there is no lock | Rings by processor would be too small on a large machine. BPF's own ring buffer takes a lock for each entry. Neither was measured |
| the buffer | 32 MB of rings, and 32 MB for the gate's queue, which all receive queues share | With 56 MB of rings, one busy queue of 32 would hold 109,000 packets |
| the code | Java assembles it at the start, in `DigestProgram` | C needs a compiler where it is built, or a binary in the repository |
| merged frames | The program runs only in the driver of a physical card or a veth, before anything is merged | XDP is not told of merging. In generic mode, or on a tap, a merged frame would count as one packet |
| the end | A BPF link, which Linux detaches with its last descriptor | A program that is attached by netlink outlives a killed switch |
| the default | `capture://` is unchanged | Attaching may reset a card, and takes its only place for a program |

## What it cannot vouch for

| case | what happens |
| --- | --- |
| a full ring, or a queue without one | counted by the program, as one packet of up to the MTU |
| a frame that the card counts, and the program never saw | in the bound, as the worst merged frame |
| a frame that does not fit a veth's queue | Only the peer counts it, so the capture asks the peer, in any namespace. One merged frame of 400 segments overflows that queue |
| the program is detached, the card gets more queues, or it goes | a gap, and the program is attached again |

Some drivers are known to add queues while they have a program. The capture then attaches again with more rings. [A later test](runs/testing-xdp.md) added queues to a veth, and detached the program.

## Measurements

These are live, over a veth pair, on a 32-core Zen 4 VM at a load of 50 to 110. One sender gave 0.3 to 0.8 million frames a second. The kernel's time is the sender's processor time, divided by `perf`'s samples. The ways took turns.

| ns a frame | the capture step, in each run | all of Linux's receiving |
| --- | --- | --- |
| packet ring, IPv4 of 60 bytes | 372; 287; 324 | 580 to 760 |
| XDP with two calls, the same | 54; 36; 27 | 540 to 850 |
| **XDP, the same** | **37; 22; 19** | 540 to 800 |
| packet ring, a random mix: a quarter IPv6, a quarter MPLS and half tagged | 370 | 730 |
| **XDP, the same** | **61; 52; 43** | 580 to 840 |
| XDP, with IP options in every frame, so that all are copied | 69 | 720 |

**On a veth the whole path is no faster,** since a veth copies each frame for XDP. A card's driver does not. Every frame still goes on to Linux, which needs hundreds of nanoseconds for it, so a full link needs several cores for that alone.
The mix probably pays for mispredicted branches, and its labelled frames make one call. In every run the frames that were read, with the counted drops, equalled the card's count. XDP dropped none, and the packet ring up to 1%.

Reading full rings took 15 to 30 ns a digest once it was compiled, against 85 to 140 for the packet ring. Filling the batch's constant columns apart gained nothing that showed. One gate therefore has little to spare on a full link, which was not run through XDP.

## Was it right?

- tshark, on the same card, and the capture agreed on packets and bytes for all 7,151 combinations of family, protocol, destination, port and flags in 196,608 frames. A third were of each of the three kinds above.
- A real switch on `xdp://` ran `OwnCaptureIT` once, with exact `ok` answers. While it was stopped, 2,400,000 SYNs came. It counted 1,999,306, and its bounds allowed for the other 400,694.
- `XdpCaptureIT` sends 200,000 generated and damaged frames through the real program. Each digest must equal the Java parser's record, and each copy the frame. Eight of the program's checks were removed in turn, and the test failed each time.
  It uses a veth, since this kernel had refused `BPF_PROG_TEST_RUN`.

## What is left

- A real card: its driver's counters, its MTU with XDP, and the time that attaching takes.
- A gate for each receive queue, for floods at line rate.
- Dropping frames after the digest, on a mirror port, would spare Linux's own work. The program passes all on, so that it cannot harm a host.
