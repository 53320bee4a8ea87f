# I-20. pcap does not record what was dropped before the capture

**Open.** If the switch cannot inspect tcpdump, `ok` answers lack packets that the network card drops, and those that the kernel drops from a smaller buffer than documented. If it can, they still lack those of such an overflow that lasts only milliseconds, and those that the card's driver counts only after the seal.

## How it showed

This is case 5 of [K-2](K-2-input-that-reads-too-low.md). When tcpdump's buffer of 1 MB overflowed, the answer was `ok` with 6,585 of 10,000 packets.

## Cause

pcap has no count of drops, and the switch took every capture's buffer to be the documented one.

## Fix

The kernel drops only while a backlog waits, and the switch is `missing` where a backlog was too large for the buffer, or has a hole ([I-3](I-3-stalled-writer-read-as-idle.md)). Drops that pcapng declares spoil their epoch ([I-9](I-9-unreadable-frames-in-a-pipe.md)).
For a local tcpdump, `LocalCapture` now reads the buffer's real size from `/proc`, and the backlog is held to that. Backlogs are known only to within 10 ms.

It also reads the card's own counts of drops, as libpcap does, each time that it looks at a seal. A rise spoils every epoch since the last look.

No fix exists for a writer that cannot be inspected. Its stream has the same bytes at the same times as for a link with less traffic, whose switch must be in the first answer.
For a local one there is more to try. The kernel's own count can be had only through the capture's socket, which native code could borrow with `pidfd_getfd`. Without that, `CaptureBacklog` could keep the time of every read where the buffer is small.
Neither has been tried. Nor is a card found for `-i any`, or for dumpcap.

## Test

`PipeGapsTest.norIsOneThatTheWritersSmallerBufferMayNotHold` fails without the fix, and `LiveSourcesIT` reads a real tcpdump's buffer. When a real buffer of 1 MB overflowed, that epoch was `missing`, and the others were exact in revision 0.
`dropsAtALocalCapturesCardSpoilTheirEpochs` gives the counts in files like those of Linux. No real card was made to drop.
`dropsBeforeAWriterThatKeepsUpSpoilTheirEpoch` is marked as expected to fail.

## Cost

A local tcpdump without `-s 160 -B 65536` is `missing` from epochs with bursts that fill about a third of its buffer. With neither option, that is 23 frames. One drop at the card costs up to two epochs.
