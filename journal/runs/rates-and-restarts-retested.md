# Rates, counters and restarts, tested by a second model

A model that had not written [the rules for rates](../scopes-of-rates.md) read them, and played 53 scripted routers to a real coordinator and collector. It ran each twice on the code with those rules, once as a control where it has one, once after its own fixes, and all but one once at `eb42b7bc`. The machine had 32 cores and a load of 130 to 260, so nothing here judges time.

## What it found

| | |
| --- | --- |
| wrong answers, fixed | [I-4601](../bugs/I-4601-a-rate-of-one-was-anyones.md), [I-4602](../bugs/I-4602-numbers-that-leapt-ahead.md), [I-4603](../bugs/I-4603-a-domains-rate-for-a-named-sampler.md) |
| regressions, fixed | [I-4604](../bugs/I-4604-old-totals-passed-for-new.md), [I-4605](../bugs/I-4605-an-empty-duration-of-replies.md) |
| upgrade steps, added | [I-4606](../bugs/I-4606-upgrade-steps-for-rates.md) |
| wrong answers, open | [I-4607](../bugs/I-4607-a-port-without-a-sampler.md), [I-4608](../bugs/I-4608-a-later-boot-kept-its-templates.md) |
| healthy routers that are `missing`, open | [I-4609](../bugs/I-4609-a-removed-rate-never-lapses.md), [I-4610](../bugs/I-4610-options-every-ten-minutes.md) |

No second tester has read those fixes.

## What held

- Replies were right with seven mixes of units, starts, ends and durations. Six of them were wrong at `eb42b7bc`.
- A restart was seen when NetFlow v9's numbers rose while its uptime fell, and when IPFIX's fell. Two swapped datagrams were not taken for one.
- A domain that sends only options lent its samplers, in both formats.
- Records with only elements 23 and 24 cost no epoch.
- Captures of a veth were right, and in revision 0, in 8 of 8 epochs: direct, piped, piped with 600 ms of latency, and piped from `eb42b7bc`. That was one run.

## The tests that changed with those rules

These verdicts come from reading.

| test | verdict |
| --- | --- |
| `StatedFactsTest.theEpochsThatRestedOnARefutedRateAreNamed` | **Weaker.** It lost the case of a rate that had been confirmed, and the replacement in `LongTimeoutsTest` checked only a counter. That now checks the epochs that are named. |
| `DrivenCollector` | **Wider than needed.** It states two facts for every router. Faults must still be caught, but a healthy case no longer shows that it needs neither, unless it turns them off as `StatedFactsTest` does. Left as it is. |
| rare options in `ExportGapsTest`, `LongTimeoutsTest`, `StatedFactsTest` and `ExportSurveyTest` | Stricter on wrong answers. They had a healthy router count, and now have it `missing`, which is I-4610. |
| `RouterSamplersTest`'s line card, `ExportedCountsTest` | As strict, for the new rule. The first had no upgrade step (I-4606). |
| `EdgeListTest`, `SflowDirectionsTest`, `SflowPortCountersTest`, `SflowTwinHistoriesTest`, `PipedExportsTest`, `MiscountingExportersTest` | The same assertions, with a fact that the changelog asks for. |
| `CaptureIT` | As strict by its held clock, which the wait for the kernel does not move. So it does not bound that wait. |
| `CollectorTest`, `LiveSourcesIT`, `SflowFaintTracesTest`, `SourceCheckTest`, `DriverDelayTest`, `DropBoundsTest` | As strict. Their inputs follow the new rules. |

## Leads

- Records with the sampler 0 take their system's rate, even where others name the sampler 1. If 0 means unsampled, the answer is wrong. No vendor's meaning was checked.
- Two processes of one domain that both call their sampler 1 share a rate, wrongly. RFC 5477 forbids such numbers.
- One message of options that is numbered apart from the flows now ends all templates, and not only the open epochs. Such an exporter breaks the standard.
- Reverse times that are 0 in milliseconds, beside true uptimes, make the router `missing`. They were wrong before.
- A domain with 200 templates is `missing`, as it was before. So is one that announces a table of samplers which only another domain fills.
- Not tried: a physical card's driver, sFlow's bundles on real processes, and `source check` on these routers.
