# I-20. pcap does not record what was dropped before the capture

**Fixed.** A live pipe from any program but `highwater capture` stops the switch ([the decision](../only-our-capture-in-a-pipe.md)). The tests are `LiveCaptureRulesTest.liveClassicPcapIsRefusedBeforeAnyPacketCounts` and `pcapngOfAnUnnamedWriterIsRefusedThoughItHasStatistics`. The sections below describe the earlier, partial fixes.

## How it showed

Found by an independent review of what the journal and the docs admitted, as part of K-2.

This is case 5 of [K-2](K-2-input-that-reads-too-low.md). When tcpdump's buffer of 1 MB overflowed, the answer was `ok` with 6,585 of 10,000 packets.

## Cause

pcap has no count of drops, and the switch took every capture's buffer to be the documented one.

## Fix

The kernel drops only while a backlog waits, and the switch is `missing` where a backlog was too large for the buffer, or has a hole ([I-3](I-3-stalled-writer-read-as-idle.md)). Drops that pcapng declares spoil their epoch ([I-9](I-9-unreadable-frames-in-a-pipe.md)).
For a local capture, `LocalCapture` reads the buffer's real size from `/proc`, and the backlog is held to that. The first form of this left four holes:

- **Backlogs were known only to within 10 ms.** `CaptureBacklog` now steps by a hundredth of the buffer, and takes what was read in a frame's own millisecond to have been waiting. It can only overstate a backlog.
- **With `-Q in`, frames that leave fill the buffer too,** and never reach the pipe. The switch now counts those that the card has sent since it last saw tcpdump keep up. The how-to advises the filter `inbound` for such links, which the kernel applies before the buffer.
- **dumpcap, and tcpdump without `--immediate-mode`, were not inspected.** Their buffers are blocks that are handed over when full or by a timer, so a frame now counts by its length or by the time before it.
- **The card was taken from `-i`.** It is now the one to which the capture's socket is bound, or every card for `any`. A rise of its drops spoils the epochs from 2 s before the last look, since drivers may count so late, and for 10 s seals wait those 2 s.

A second reader found three faults in that. The wait lasted a minute, so one drop kept a switch out of twelve first answers, though it must be back within three epochs. The count was read only at seals, so a drop also cost the next epoch. It is now read every 100 ms.
A third reader found that a card which dropped every half minute could then give wrong answers each time. One that drops again within a minute is now waited for until it has been sound for a minute, which costs its switch those first answers. `PipeGapsTest.aCardThatDropsEveryHalfMinuteIsGivenTimeToCount` failed before that.
Drops at the card beneath a VLAN or bridge were not seen, and now are. And frames that leave were counted only every 100 ms, so the documented tcpdump was `missing` for good above some 400,000 a second. The looks now keep pace with them, down to every 10 ms.

The kernel's own count was tried in four ways, on a tcpdump that had dropped 19,728 frames. `ss` and `/proc/net/packet` showed none of them, since a ring's drops are kept apart. `SIGUSR1` prints them, but to a terminal or a log that the switch cannot read.
Borrowing the socket with `pidfd_getfd` gave the right number, but reading it resets it: tcpdump then said that it had dropped none. It also needs native code and the right to attach a debugger. The bound above needs neither.

No fix exists for a writer that cannot be inspected. Its stream has the same bytes at the same times as for a link with less traffic, whose switch must be in the first answer.
Nor does one exist for a card's first drops that are counted after the seal. Until then its counts are those of a sound card, and a switch that always waited 2 s would be in no first answer. One that waited for longer than 10 s after a drop would not be back within three epochs.

## Test

In `PipeGapsTest`, these fail without their fixes: `norIsOneThatTheWritersSmallerBufferMayNotHold`, `norIsOneThatLastsAMoment`, `framesThatLeaveCanFillTheBufferOfAWriterThatIsHeldUp`,
`dropsAtALocalCapturesCardSpoilTheirEpochs`, `soDoThoseThatItsDriverCountsJustAfterTheClose` and `aCardThatHasJustDroppedIsGivenTimeToCount`.
So do `oneDropCostsItsOwnEpochAndTheFirstAnswerOfOneMore`, `dropsAtTheCardBeneathAVlanCountToo` and `soManyCostNothingIfItKeepsUp`. All but the first two give the counts in files like those of Linux. No real card was made to drop.
`dumpcapsBufferCanBeFullWithFewFrames` covers blocks, and `LiveSourcesIT` reads the buffers of a real tcpdump and dumpcap.
`dropsBeforeAWriterThatKeepsUpSpoilTheirEpoch` and `andSoIsOneThatNeverHas` are marked as expected to fail.

These ran on real processes and a pair of virtual cards, once each, at a load of 19 to 29:

| capture | before | after |
| --- | --- | --- |
| tcpdump with `inbound`; the documented one, with 40,000 frames a second leaving; one with the default buffer | exact in every revision 0 | the same |
| the second of those, paused for 9 s | `ok` with 29 of 50 packets | `missing` from two epochs |
| tcpdump with neither `-s` nor `-B`, held up for a burst of 150 frames | three of five answers `ok` with about 532 of 650 | `missing` from all five |
| dumpcap at 40 packets a second, paused for 4 s | `ok` with 111 of 200 | `missing` from that epoch |
| dumpcap, and tcpdump with only `-U`, at 2,000 packets a second | exact in every revision 0 | each missed one epoch of five at first, when a block counted by its bytes and its time together; then exact in every revision 0, at a load of 40 |

## Cost

A local tcpdump without `-s 160 -B 65536` is `missing` from epochs with bursts that fill about a third of its buffer. With neither option, that is 12 frames in a millisecond. A local dumpcap with its default buffer is `missing` when it is held up for about a second.
With `-Q in` and no `inbound`, a switch is `missing` if 150,000 frames leave between two of its looks, as while it is paused. By calculation that is at about 2 million a second, or at 150,000 if the driver counts them only once a second.
One drop at the card costs its epoch, the one before if that is not yet sealed, and the first answer of the next.

## How it was closed

`LocalCapture` is gone. A local tcpdump or dumpcap now stops the switch, with the line that sets [the switch's own capture](../own-capture.md). That reads the kernel's count and the card's, and puts both in the bound; `highwater capture` carries them to another host. The waits for a late driver are unchanged.
`PipeLimitsTest.dropsBeforeAWriterThatKeepsUpLookLikeLessTraffic` and `LiveCaptureRulesTest.firstDropsThatADriverCountsAfterTheSealLookLikeNoneAndThenGuardLaterEpochs` play the two pairs of histories.

## A late driver's first drops

The own capture no longer needs a drop to learn that a driver is late. It asks for the driver's statistics after each close, as `ethtool -S` does, which should make a driver read its card.
And `DriverDelay` holds the seal while the count of received frames stands still although frames are captured. A card that counts at once waits no longer than before. One with a timer of 2 s can miss the first answer.
`DriverDelayTest` and `RemoteCaptureTest.anEpochWaitsWhileTheCaptureWaitsForItsDriver` cover the wait. No physical card was tried, so what the request does to a real driver was not seen.

## Why the rest has no fix

A pipe from another writer holds nothing about its card. A link that drops n packets before tcpdump gives the same bytes at the same times as a sound one without them, for every n, so no bound is true of both.
Only keeping every such pipe out would be right for the first, and the documented tcpdump must contribute. A line in the configuration would change no answer, since an operator cannot know of future drops.
`PipeLimitsTest` and `LiveCaptureRulesTest` each have a marked test.
