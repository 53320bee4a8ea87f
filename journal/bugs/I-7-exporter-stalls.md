# I-7. An exporter that stalled gave short `ok` answers

## How it showed

Found by an independent review of pipes and routers' exports, at `71beb445`.

An IPFIX exporter was silent for 15 s and then sent its backlog: revisions said `ok` with 49,000 and 30,000 of 50,000 packets. pmacct was paused for 2.5 s over a close: the first answer was `ok` with [26,012, 34,391] for a true 50,000.

## Cause

Any one datagram after the due time finalized every due epoch, however old its contents were and however long the silence before it.

## Fix

A datagram is evidence only up to the time in its header. `StallDetector` calls a silence unusual if it is over twice the stream's recent gaps, and nothing is finalized for up to a second after one. The open epochs are spoilt if overdue flow records follow,
if a sampler was silent for over 1.5 s, or if samples come at their old pace again and over 250 ms' worth are lost or in the wrong epoch. Waiting for the backlog would not do, because softflowd and pmacct both lose packets in a pause and count none.
Records that a stall explains no longer raise the delay, or keep the switch out for twice their age.

A first attempt looked only for a burst after a short silence. The real pmacct, paused for a second, lost most of its packets and sent no such burst, and two answers were still wrong.
A pause of softflowd between two exports shows in no datagram ([I-18](I-18-losses-inside-an-exporter.md)), so its documented command now has a buffer of 64 MB.

A second reader found more stalls that left a complete epoch wrong by 20 to 60%:

- **An earlier silence became the habit, and hid the next.** A busy sampler's unusual silence is now a habit only if another follows straight on it. A flow datagram with an overdue record of an epoch is no evidence for that epoch,
  and a datagram without flows that ends a silence is none for 250 ms.
- **A batch of samples that was under a second late** was within twice the usual gap. Half a second is now enough, if the gap is over 1.5 s.
- **An agent with few but full datagrams** could pause for 2 s by what seemed chance. A gap is now weighed in samples too.
- **A queue in front of an sFlow listener that emptied** put 7 s of samples into an epoch. `UptimeLag` spoils the open epoch when the lag behind the agent's uptime changes by over 1.5 s.

A pause of 2 s still passed for chance at an agent with 15 samples a second, and a stricter limit would have taken healthy agents out. So the samples that end a gap over a close are now counted in neither epoch, and declared as lost in both, which puts them in the bound.
That holds for the burst after a gap that is unusual, or over 1.25 s and not regular, and that began over 250 ms before the close. A shorter or regular wait cannot be told from a healthy agent's ([I-19](I-19-samples-have-no-time.md)).

## Test

In `ExportGapsTest`, `theFirstDatagramOfABacklogDoesNotFinalizeAnEpoch`, `aBacklogWithFreshHeadersCostsOnlyTheEpochsThatWereOpen`, `anExporterThatSpeaksEveryTwelveSecondsIsInEveryEpochAndBackSoonAfterAPause`,
`anExportThatIsOnlyALittleOverdueShowsAPause`, `samplesThatAnAgentHeldOverACloseSpoilBothEpochs` and `anAgentThatLosesPacketsInAShortPauseSpoilsOnlyThoseEpochs` failed before the fix. Three more hold healthy exporters to every epoch.
So did `aHarmlessPauseOfAnAgentDoesNotHideTheNext`, `aLongPauseOfAnAgentThatSendsBatchesDoesNotHideTheNext`, `aDatagramWithOverdueRecordsDoesNotFinalizeTheirEpoch`, `aTemplateAheadOfABacklogDoesNotFinalizeAnEpoch`,
`anAgentThatSendsBatchesIsMissedEachTimeThatOneIsLate`, `aPauseOfAnAgentWithFewButFullDatagramsSpoilsOnlyItsEpochs` and `aQueueThatEmptiesDoesNotPutSevenSecondsOfSamplesInOneEpoch` before the second reader's.
On real processes, both cases were `missing` in the epochs of the stall. So was pmacct in pauses of 1, 2 and 8 s, and softflowd in a pause of 20 s. Each was back in the first or second whole epoch after it.
A pause of 7 s that ended about 2 s after an export was due is at the limit of what shows. With softflowd's default buffer it was caught in one of two runs, and the other gave two wrong answers. With the documented buffer such pauses lost nothing.
`lab chaos --live` now stalls one router for 13 s a minute. With `--seed 1 --workload wide,switches=9,load=0.1 --queries 30 --kinds pause-switch,kill-switch,kill-leader --faults 6` the old code broke `BOUND` and `EXACT_TOTAL`, and the new code passed.
With 15 samples a second, the epoch was complete in 12 of 20 runs, with 49 to 72% of its samples. `aPauseOfAnAgentWithFifteenSamplesASecondSpoilsItsEpochsOrIsInTheirBounds` now holds both epochs to their bounds in all 20.
`aHealthyAgentWithFifteenSamplesASecondIsInEveryEpochAndLosesNothing` and `trafficThatComesInRegularBurstsIsInEveryEpochAndLosesNothing` are its controls.

## Cost

A stall costs the epochs that were open, even if nothing was lost. Steady traffic that really stops for a moment looks like a stall to an sFlow listener: in a model of traffic that is on or off for 2 s on average, that cost 6 of 440 epochs. A later model, with 200 samples a second while on and no datagram while off, lost 272 of 440, and as many without the rule for samples over a close. That is open as [I-22](I-22-traffic-that-comes-and-goes.md). An epoch of flows is now given up after 29 s, and not 28.
An agent with irregular gaps of over 1.25 s has a wider bound and lower estimates, and is `missing` if over 150 of an epoch's samples are in doubt.
