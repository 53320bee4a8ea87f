# I-20. pcap does not record what was dropped before the capture

**Open.** `ok` answers lack packets that a network card drops. They also lack those that the kernel drops from a smaller buffer than documented, if the switch cannot inspect tcpdump or the overflow lasts only milliseconds. *No fix is possible.*

## How it showed

This is case 5 of [K-2](K-2-input-that-reads-too-low.md). When tcpdump's buffer of 1 MB overflowed, the answer was `ok` with 6,585 of 10,000 packets.

## Cause

pcap has no count of drops, and the switch took every capture's buffer to be the documented one.

## Fix

The kernel drops only while a backlog waits, and the switch is `missing` where a backlog was too large for the buffer, or has a hole ([I-3](I-3-stalled-writer-read-as-idle.md)). Drops that pcapng declares spoil their epoch ([I-9](I-9-unreadable-frames-in-a-pipe.md)).
For a local tcpdump, `LocalCapture` now reads the buffer's real size from `/proc`, and the backlog is held to that. Backlogs are known only to within 10 ms.

The kernel's own count was considered. Only the capturing process can ask for it, and tcpdump prints it to its standard error, which the switch does not have.
So the stream has the same bytes at the same times as for a link with less traffic, whose switch must be in the first answer, and no reader of it can tell.

## Test

`PipeGapsTest.norIsOneThatTheWritersSmallerBufferMayNotHold` fails without the fix, and `LiveSourcesIT` reads a real tcpdump's buffer. When a real buffer of 1 MB overflowed, that epoch was `missing`, and the others were exact in revision 0.
`dropsBeforeAWriterThatKeepsUpSpoilTheirEpoch` is marked as expected to fail.

## Cost

A local tcpdump without `-s 160 -B 65536` is `missing` from epochs with bursts that fill about a third of its buffer. With neither option, that is 23 frames.
