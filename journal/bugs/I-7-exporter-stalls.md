# I-7. An exporter that stalled gave short `ok` answers

## How it showed

An IPFIX exporter was silent for 15 s and then sent its backlog: revisions said `ok` with 49,000 and 30,000 of 50,000 packets. pmacct was paused for 2.5 s over a close: the first answer was `ok` with [26,012, 34,391] for a true 50,000.

## Cause

Any one datagram after the due time finalized every due epoch, however old its contents were and however long the silence before it.

## Fix

A datagram is evidence only up to the time in its header. `StallDetector` calls a silence unusual if it is over twice the stream's recent gaps, and nothing is finalized for up to a second after one. The open epochs are spoilt if overdue flow records follow,
if a sampler was silent for over 1.5 s, or if samples come at their old pace again and over 250 ms' worth are lost or in the wrong epoch. Waiting for the backlog would not do, because softflowd and pmacct both lose packets in a pause and count none.
Records that a stall explains no longer raise the delay, or keep the switch out for twice their age.

A first attempt looked only for a burst after a short silence. The real pmacct, paused for a second, lost most of its packets and sent no such burst, and two answers were still wrong.
A pause of softflowd between two exports shows in no datagram ([K-2](K-2-input-that-reads-too-low.md)), so its documented command now has a buffer of 64 MB.

## Test

In `ExportGapsTest`, `theFirstDatagramOfABacklogDoesNotFinalizeAnEpoch`, `aBacklogWithFreshHeadersCostsOnlyTheEpochsThatWereOpen`, `anExporterThatSpeaksEveryTwelveSecondsIsInEveryEpochAndBackSoonAfterAPause`,
`anExportThatIsOnlyALittleOverdueShowsAPause`, `samplesThatAnAgentHeldOverACloseSpoilBothEpochs` and `anAgentThatLosesPacketsInAShortPauseSpoilsOnlyThoseEpochs` failed before the fix. Three more hold healthy exporters to every epoch.
On real processes, both cases were `missing` in the epochs of the stall. So was pmacct in pauses of 1, 2 and 8 s, and softflowd in a pause of 20 s. Each was back in the first or second whole epoch after it.
A pause of 7 s that ended about 2 s after an export was due is at the limit of what shows. With softflowd's default buffer it was caught in one of two runs, and the other gave two wrong answers. With the documented buffer such pauses lost nothing.
`lab chaos --live` now stalls one router for 13 s a minute. With `--seed 1 --workload wide,switches=9,load=0.1 --queries 30 --kinds pause-switch,kill-switch,kill-leader --faults 6` the old code broke `BOUND` and `EXACT_TOTAL`, and the new code passed.

## Cost

A stall costs the epochs that were open, even if nothing was lost. Steady traffic that really stops for a moment looks like a stall to an sFlow listener. An epoch of flows is now given up after 29 s, and not 28.
