# A live pipe takes only Highwater's own capture

**Outcome.** A live pipe from tcpdump, dumpcap or any other capture program stops the switch with advice. softflowd and pmacct count only while the switch watches their card. Files, replays and piped IPFIX are still read from anyone.
`traffic`'s main code lost 1,109 lines and gained 192 (`c0212d73`).

## The problem

pcap records neither drops nor merged packets, nor when a writer has passed a time. The pipe guessed at each: `CaptureBacklog` from the pace of reading, `SmallMerges` from checksums and IP ids, `OffloadGuard` from long packets, `Disorder` from past stragglers, and `LocalWriters` from `/proc`.
After twelve bugs, three still gave wrong `ok` answers: [I-16](bugs/I-16-stragglers-at-a-close.md), [I-20](bugs/I-20-drops-before-a-capture.md) and [I-36](bugs/I-36-receive-offload-merges-packets.md). Each had a test in which a faulty writer and a sound one send the same bytes at the same times, so no further guess could end them.
`frames_are_plain` had the same fault from the other side: it was a promise about future traffic, and said nothing of drops. A remote softflowd that was paused for 0.14 s gave an `ok` answer that lacked a flood of 30,000 packets, in one run.

## Options

| option | result |
| --- | --- |
| Keep guessing | Three wrong answers stay, by the twin histories above |
| A setting that vouches for the writer | Not built. It would forecast drops, which no operator can |
| Accept any pcapng that has statistics | Not built. It covers the kernel's drops, but not merges, nor a driver that counts late |
| Accept only `highwater capture` (chosen) | With GRO on, it had been right in 6 epochs of 6, where tcpdump was `missing`. Users must install Highwater on the tap's host |

An unwatched probe makes its switch `missing`, and does not stop it. It is recognized from a datagram, and a datagram must not stop a process that serves a thousand routers.
With no setting left to overrule it, a router that is taken for a probe would be out for good. So the rule of [I-608](bugs/I-608-router-taken-for-a-probe.md) stays: an agent that ever names an input port is no probe.

## What deleting the waits uncovered

We expected to delete code and change no behaviour for our own capture. That was wrong three times.

- The capture marks a gap by a new section, and the reader began the gap 100 ms before the last statistics. A packet that reached the capture 300 to 500 ms after its close thus spoiled the next epoch, and left its own whole. The gap now covers every epoch that the statistics have not settled.
- An epoch counted as settled if its writer ended after any statistics past the close, though a driver may count drops 500 ms later. It now needs the same statistics as any other.
- `edge_interfaces` on a live pipe left out a card whose name was mistyped. It is now refused there, as it is for `capture://`.

## Costs

A replay through a pipe no longer reorders packets across a close: such an epoch is `missing`. A stored or replayed pcapng's declared drops are no longer read, since a trace is the traffic whatever its capture left out.
A NetFlow v5 router whose records have no next hop, AS, prefix or second interface looks like a probe, and must export v9 or IPFIX.
