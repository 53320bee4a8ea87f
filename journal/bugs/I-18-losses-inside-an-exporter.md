# I-18. An exporter can lose packets before it counts them

**Fixed.**

## How it showed

Found by an independent review of what the journal and the docs admitted, as part of K-2.

This is case 4 of [K-2](K-2-input-that-reads-too-low.md). The real softflowd, with its default buffer, was paused for 7 s between two exports, and two answers were too low.

An independent tester of inputs later found that real probes skip some frames altogether, at `c56ffd17`. Each key had 500 packets an epoch, and was absent from all five `ok` answers, while tcpdump was exact:

| frames | skipped by |
| --- | --- |
| 802.1ad (0x88a8, then 0x8100) | softflowd, and pmacct's nfprobe and sfprobe |
| two 0x8100 tags | softflowd |
| later IPv4 fragments without their first, which any sender can make | pmacct's nfprobe |

## Cause

The exporter's datagrams are numbered in order and on time, and only their totals are smaller.

## Fix

Every loss that leaves a trace is acted on: in sequence numbers, in sFlow's drops and pool, and in overdue records ([I-7](I-7-exporter-stalls.md)). softflowd's documented command has a buffer of 64 MB, with which two such pauses lost nothing.

That was at first thought to be all, but a probe on the switch's own host can be inspected, as a local tcpdump is ([I-20](I-20-drops-before-a-capture.md)). `LocalProbes` finds the softflowd or pmacct that owns a stream's source port, and looks at it every 100 ms.
If it is stopped, or has not slept through five looks in a row, and 70% of a buffer's worth has passed its card since it last did, every epoch that its held flows may touch is spoilt. So is each when its card's count of drops rises.
At first only the moments of the looks counted. A second reader found that a sound probe which is busy half the time would then be `missing` nearly always on a fast link, and so would any probe on a kernel that does not show where a process sleeps.
Its count of voluntary context switches now shows that it has slept between two looks, and a sleep in an unknown place is no hold-up.
A single look would find shorter hold-ups, but a sound probe on a fast link is often busy, and more than the default buffer passes between two looks. Only the kernel's own count could tell those apart. That takes native code, and was tried only in a script (I-20).

softflowd also gives that count on its control socket, and asking for it was tried in a script, with version 1.1.0. After a hold-up of 0.25 s it rightly said that 20,968 of 30,000 packets were dropped. But asking is not safe, so the switch does not.
A caller that gave up on a softflowd which was held up killed it, by `SIGPIPE`, in two runs of two. One that connected and then stalled, as a paused switch would, stopped its capture and cost it 20,968 packets, also in two of two.

No fix exists for an exporter on another host. A probe that loses 40% of a flow's packets sends byte for byte, and at the same times, what a sound probe sends for a flow with 40% fewer. The second must be in the answer.
Likewise a few samples that are dropped without a count are what a sound random sampler gives by chance.

Skipped frames are not fixed. The exports are those of a link without them, so no fix exists for a probe on another host.
For a local one, comparing the card's counts with the exports was tried in a script. A real softflowd was given 2,000 plain packets, and 2,000 frames with two tags that held IP in one run and ARP in the other.
The card's counts, softflowd's own counts and the exported counts were the same in both runs. The second link is healthy and must be in the answer, so only a capture of the switch's own could tell them apart, and that is [the tcpdump input](../../docs/how-to/traffic-sources.md#capture-on-a-card).
pmacct was not tried.

## Test

`LiveSourcesIT.aLocalProbeThatIsHeldUpUntilItsBufferOverflowsSpoilsItsEpochs` stops a real softflowd, and fails without the fix. `LocalProbesTest` has the limits and the healthy cases, three of which failed before the second reader's fixes.
On real processes the first case gave three `ok` answers with 5,554 to 7,346 of 10,000 packets before the fix, and none after it. A softflowd and a pmacct with no fault raised no alarm.
`ExportGapsTest.packetsThatAProbeLosesBetweenTwoExportsSpoilTheirEpochs`, `framesThatAProbeSkipsSpoilTheirEpochs` and `LocalProbesTest.aShortHoldUpOnAFastLinkIsALossToo` are marked as expected to fail.

## Cost

Such a hold-up, or one drop at the card, costs a listener of flows about eight epochs. All of the card's frames count, so a probe with a filter can be `missing` after a pause in which it lost nothing. That was seen once, with the documented buffer on a busy loopback.

## How it was closed

The switch no longer inspects a local softflowd or pmacct in `/proc`. That was a guess with five known holes, and [the switch's own capture](../own-capture.md) has none of them. This has a cost: a local probe that is held up between two exports until its buffer overflows was noticed, and is now as unseen as a remote one. The guide no longer offers those probes.
`FlowExportLimitsTest.packetsThatAProbeDropsOrSkipsUncountedLookLikeLessTraffic` plays both histories. `CaptureIT` has frames with two tags, and a reader that is held up.

## The paused probe returned, and is caught again

With that inspection gone, a local softflowd that was paused for 2.5 s gave `ok` answers with 95% and 90% of the truth. It left two traces, and both are now used.

- **In its exports.** It had sent a record every 1.9 to 2.1 s. One came after 3.9 s, and was 1.7 s older than any before. `FlowStallDetector` wanted twice the gap and 2 s. For a stream that speaks at every scan, a second of each is now enough (`VendorRecordsTest.aProbeThatMissesItsScanSpoilsTheOpenEpochs`). That holds on any host.
- **On the host.** A shorter pause on a faster link shows in no export. `LocalProbes` again watches the process's state, its ring's size and its card's totals (`ProbeTest`, `LocalProbeIT`).
  The old code counted frames of 240 bytes, and so would have missed this pause, since softflowd captures whole frames. It now counts the card's bytes. It no longer reads where a process sleeps, and excuses no silence.

`ss -0 -m` was tried for the kernel's own count, and showed no drops for that socket. A probe that is starved for under 500 ms, or is on another host and misses no scan, stays within the limit.

## Skipped frames are counted

The kernel can tell what the card's totals cannot. For a local probe, `MiscountedFrames` opens packet sockets that are never read, whose filters pick the frames that it miscounts. `WatchedProbes` puts their number in the epoch's bound.
The kinds come from 23 kinds of frame that were sent to softflowd 1.1.0 and pmacct 1.7. Beyond the table above, both skip a lone 0x88a8 or 0x9100 tag, softflowd multicast MPLS, and pmacct two labels.

A probe that cannot be watched is `missing` until its source has `frames_are_plain: true`, which the switch and `source check` print. It is known by its templates, by its samples, or over NetFlow v5 by records without any sign of routing.

`ProbeExportsTest`, `MiscountedFramesIT` and `MiscountingExportersTest.framesThatAProbeSkipsAreNotLeftOutUnseen` show it. With a real softflowd and two tags, all six answers were degraded and right, and without the tags `ok`.

A remote probe, one that reads a file, and one whose switch lacks `CAP_NET_RAW` now need that line. Frames outside a probe's own filter widen the bound too.
