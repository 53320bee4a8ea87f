# PF-6. With flow exports, 4 to 8% of first envelopes are below the traffic

**Open.** A query that is admitted in the first seconds of a storm, before routers have exported its flows, can get an envelope below its traffic if few other switches show the storm. The promise allows 2% of envelopes to be too low. The last runs had 1.8% and 4.5%, and one without any exporter had 2.5%, whose cause is not known.

## How it showed

Found by an independent review of the promises, from outside and under faults, at `71beb445`.

Two runs of `lab chaos --live` had 15 of 337 and 38 of 463 envelopes too low, nearly all of queries that were admitted in storms.

Testers later saw [20 of 446](../runs/promises-checked-by-a-tester.md) on full cores, and [13 of 523](../runs/promises-after-the-testers-fixes.md) with no flow exports. Neither was traced.

## Cause

A listener's statistics tell of a storm 17 s or more after it begins, and admission takes them as current.

## Fix

`ExportLag` remembers a minute of each prompt switch's totals. The epoch that the listeners last described is the last whole picture of the network.
Every switch is taken to carry at least what it did then, grown as the prompt switches' traffic has since. That growth needs two prompt switches, and is at most fourfold, which bounds what a stolen key can do by it.
A second reader found that one switch could still raise all the others fourfold, since a quiet switch that claims to be the busiest moves every rank. The growth is now also no more than two prompt switches have each had.

A listener also forecasts a surge from the records that wait in its buffer (`HeldTotals`, `HeldForecast`), so admission hears of it as soon as it is exported. That forecast has totals only, and is not taken for a whole picture.

The run that first showed the bug (seed 7304) was repeated after each step. Unless it says otherwise, each ran on two cores of a machine with a load of 70 to 85, where it also missed deadlines.

| code | envelopes too low |
| --- | ---: |
| 71beb445 | 38 of 463 |
| listeners grow as the median prompt switch does | 21 of 537 |
| traffic that has left a prompt switch still counts | 21 of 557 |
| prompt switches are compared by rank | 16 of 570 |
| growth needs the word of two switches (three cores, load about 65) | 14 of 455 |
| listeners forecast from their buffers (four cores, load 64; every promise held) | 8 of 442 |

The lab's storms move nine tenths of the traffic to another of nine switches, of which five listen to exports. The four others then say little about its size. A coordinator that has just restarted lacks the minute of totals, too.

A storm that only exporters see is known to nobody until they export it, which takes up to their timeouts of 10 s or more. A network with such a storm and one without have sent exactly the same until then,
so no envelope that follows the traffic can cover it. Holding every 201 back until the exports have come would cover it, but would keep queries out of a storm for as long, and was not tried. `admission.expected_load` covers a storm of a known size.

## Test

`HeadroomTest.anEnvelopeCoversAStormThatOnlyThePromptSwitchesHaveReported` failed before the fix. The cases after it show that a storm is not counted twice, that it is seen when it moves the traffic, and that one prompt switch raises no other, whether or not they differ in size.
`LongFlowTest.whatHasBeenExportedShowsLongBeforeItsEpochIsFinalized`, `HeldForecastTest` and `HeadroomTest.aListenersForecastOfPartOfAStormHidesNoneOfIt` cover the forecast. All 8 queries of the last run had filters, and 4 of them came in no storm.
`HeadroomTest.anEnvelopeCoversAStormThatNoSwitchHasReported` is marked as expected to fail.

## Cost

In a storm, listeners are charged for it about 15 s sooner, and prompt switches beside them for about 10 s longer, so queries are refused for longer. A fleet without listeners is not affected.

## Looked at again

Nothing more was built. The last whole epoch before a request is exported up to 90 s later, so holding the 201 for it would make every submission on such a fleet outlast a client's patience, storm or not. A wider headroom for those fleets only moves the size of storm that is missed, and refuses more.
On steady sampled traffic the envelopes do cover: all 2,798 did in [the random mixtures](S-3904-an-alarm-was-degraded-by-its-flood.md#test).
