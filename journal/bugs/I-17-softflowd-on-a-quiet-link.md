# I-17. softflowd keeps its switch `missing` on a quiet link

**Open.** On a link with under about 20 packets a second, softflowd leaves its switch `missing` until its first export, and often afterwards if it is on another host.

## How it showed

Found by a second reader of earlier fixes ([record](../runs/review-of-exports.md)).

softflowd 1.1.0, with one flow, sent a datagram every 8 to 12 s, and templates only in the first. At 100 packets a second it exported every 5.9 s. At 10 it sent nothing in 40 s.

## Cause

It repeats templates in every 16th datagram, and has no option for that. A switch kept nothing on disk, so after a restart it could not read what comes before them.
Its exports on a slow link come about 590 packets apart, which fits a capture that hands packets over only in whole blocks.

## Fix

A listener now saves the datagram with softflowd's IPFIX templates and options beside its [streams](I-5-silent-line-card.md). They hold for the whole run of that process.
After a restart it uses them for datagrams from the same source port whose sequence numbers have gone on. Other exporters' templates are not saved, since they can change under the same number.
The documented loop of `softflowctl send-template` is still needed for NetFlow v9, and for a switch that first starts after softflowd.

No switch can fix the slow link. A report is of use for 30 s after the close, and softflowd has then not even been handed the packets. The how-to sends such links to tcpdump.

## Test

`ExportGapsTest.aRestartedSwitchIsSoonBackThoughTemplatesAreRare` fails without the fix, and `savedTemplatesAreNotUsedForAnotherRunOfTheProbe` is its control. With the real softflowd and no loop, a switch that was killed and started again was right from 15 s later on, and lacked no template.
`aProbeOnASlowLinkIsInEveryEpoch` is marked as expected to fail.

## Cost

One more process beside softflowd, and up to 3 kB in the switch's `.streams` file.

## Since then

The guide now sends Linux hosts to [the switch's own capture](../own-capture.md), whose empty rings prove an idle link (`CaptureIT.anIdleLinkIsProvenIdle`). softflowd's own test stays marked. Its exports come once a minute, so it can pass only once revisions wait that long.

## With revisions up to 90 s late

[Revisions now wait 90 s](../late-exports.md). That alone did not help: each export ended a long silence and was overdue, so it passed for a stall and never raised the delay. A long silence that follows on another is now a habit.
A probe that exports every 30 s and is otherwise silent, which by the measurement above is about 20 packets a second, is in every epoch. So is one that exports once a minute and repeats its templates between. Both were run in virtual time only.
One that sends nothing between its delay and 89 s after a close stays `missing` from that epoch, since a lost datagram looks the same (`FlowExportLimitsTest.aLastDatagramThatWasLostLooksLikeAQuietProbe`).

## A local probe's card is counted

The switch counts all frames at a local probe's card ([I-18](I-18-losses-inside-an-exporter.md)). If an epoch had at most 250, and nothing is wrong but that records are overdue, those frames go into its bound and the switch contributes.
`ProbeExportsTest.theFewFramesOfAQuietLinkAreInTheBoundHoweverLateItsProbeIs` shows it. A real softflowd at two packets a second was then right in all six epochs. In that run, a softflowd whose traffic fell from 450 to 100 packets a second was taken for stalled, and `missing`. Its first export is what tells the switch which process to watch.

## Why no more is possible

A remote probe that is silent for 89 s after a close sends what one does whose datagram with a flood was lost. The first must be empty, and the second must not.
