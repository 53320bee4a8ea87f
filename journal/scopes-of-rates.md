# Which records a sampling rate covers

## The problem

A model that tested the input and had not written it found four ways to scale a record by a rate that was not its own: [I-3301](bugs/I-3301-another-domains-rate.md), [I-3302](bugs/I-3302-a-rate-ignored-its-scope.md), [I-3303](bugs/I-3303-refuted-rate-after-a-restart.md) and [G-231](bugs/G-231-stale-rate-before-first-options.md).
`SamplingRates` had four tables, and fell back from each on a wider one, then on other domains, and then on the setting. Each fallback had its own exceptions, and a scope that it did not know meant the whole domain.

## The design

There is one table of statements, keyed by `RateScope`. That has one list of rules, and says of a statement and a record that the one covers the other surely, perhaps or never. `SamplingRates` takes the narrowest sure statements. A statement that perhaps covers the record can contradict those, and gives a rate by itself only with `all_monitors_sample`.
The outcome is cached for each kind of record, until some statement changes. An epoch waits until every statement that it rests on has been repeated.

A record that nothing covers is scaled by `sampling_rate`, provisionally. Its kind is remembered, and its epoch is complete only once options cover that kind and agree. So a true setting still saves the records that come before the first options.

## Every statement must agree

Three rounds of testers found wrong answers at the edges of that design, the last [A-5402](bugs/A-5402-a-records-own-empty-rate.md), [A-5406](bugs/A-5406-another-streams-word-on-a-port.md) and [A-5407](bugs/A-5407-empty-rates-that-were-set-aside.md). In each, a statement that was not trusted to give a rate was dropped, and so could not contradict one either.

Those are now two questions. `SamplingRates` collects every statement of every stream that may cover the record, empty ones too, and grades each as sure, possible or only against. `RateFinding` sets aside those that a narrower sure one overrides, and the rest must agree.

Asking that literally all agree was only reasoned: cards number their samplers and templates for themselves, so most chassis with two rates would be `missing`. These still say nothing of a record:

- a statement of a stream with traffic, unless it names the record's port or card, or expressly its domain;
- another domain's statement about the whole device, or about the same sampler, where the record's own has one;
- a sampler that other records name, for a record that names none.

Two rates under one scope used to pass for changes, so the rarer one was wrong between its options. A rate that comes on time though another came between now shows two monitors. Our first rule took any rate that lasted one round for a rival, which would have caught an operator who undoes a change.

`RivalRatesTest` plays 400 seeded routers, whose monitors state their true rates in six forms, from four places and at two intervals. It found a hole in our first version, where any sampler of the record's own domain silenced any of another's. After that 4,000 seeds passed. The code before failed 183 of the 400.
It judges epochs from when each rate has been stated twice. Before a port's first options, its router looks like one without that rate.

All 13 usual set-ups still contribute to 12 of 12 epochs on real processes. The time for a record was not measured again: its rate is cached as before.

## The first start

| option | what it does | |
| --- | --- | --- |
| believe the setting until options come | 6 of 6 answers ten times too high, with options after 75 s | the old design |
| wait a minute | misses that case, and delays every router without options | tried in 0.2.0 |
| wait 10 or 30 minutes, and then believe it | fails for any router whose options are rarer, and needs a timer and a memo | only reasoned |
| believe it only with `sends_no_sampling_rate` | no epoch is complete before the options, whether they come after 75 or 200 s | chosen |

The old proof that no wait can help was right, and missed that the two routers differ in a fact which their operator knows. A rate of 1 needs no second line, since it already says that there is no sampler to describe. The cost is an upgrade step for sampled routers that export no rate.

## What did not survive the healthy routers

- **"Only a statement after the last flow's end confirms an epoch."** With a timeout of 60 s and options once a minute, that statement can come 120 s after the close ([K-45](bugs/K-45-healthy-exporters-missing.md)). Two of the 13 usual set-ups are like that. So the router must state the rate after the close, and a setting that agrees covers the rest of the flow.
  If the rate changes in that rest, the epoch is wrong, and the router's bytes until the seal are a healthy one's. `BelievedRate` names those epochs afterwards.
- **"Any stated rate ends the setting."** A first version let a rate of 1 in one template's records do that, and `PipedExportsTest` showed that the other templates were then `missing` for good: no options were ever going to come. A rate in a record now ends the setting only by contradicting it.
- **"The setting never covers a record that the options exclude."** Options may name a bundle's members, and records the bundle. Such a router now needs both `sampling_rate` and `all_monitors_sample`, and all its options must go on agreeing.
- **"NetFlow v9 has five scopes."** Our own scripted routers use an element's number there, so a higher number is read as IPFIX reads it.

## The cost

A router that states rates less than once a minute is `missing` between them, whatever the settings. Cisco's default is ten minutes.

These are the thread's nanoseconds for a record in `Collector.accept`, with all the fixes to the input. A throwaway harness fed it 5.4 million random IPFIX flows, and took the median of nine passes. The old and new builds ran in turn, on 4 of 32 cores at a load of about 40, so differences under a third are noise.

| records | before, three runs | after |
| --- | --- | --- |
| unsampled, 20 in a datagram | 133, 132, 139 | 186, 139, 129 |
| the same, one in a datagram | 407, 344, 307 | 352, 288, 308 |
| of one named sampler | 119, 173, 163 | 150, 145, 122 |
| of 48 ports at random, each with its rate | 177, 169, 176 | 186, 196, 183 |
| with totals beside their deltas | 140, 110, 107 | 396, 421, 455 |

The first version built a map of each record's names, and took 465 to 543 ns for the ports. Each template now caches by an array of values. Totals cost two inserts into [a large set](bugs/I-3304-deltas-of-zero.md), and took 720 ns until its tables were reused.

All 13 usual set-ups contribute to 12 of 12 epochs on real processes, with the facts that `source check` prints, which include no new one. Huawei's is `degraded`, by its times in whole seconds.

## The test

`RandomExportersTest` plays 180 seeded routers of one to three domains, with eight kinds of scope, biflows, totals, both directions and eight faults, and knows their true traffic. No complete epoch may be wrong, and a healthy router must be exact in all. The old code fails 78 of them, and 177 of the 394 cases of `IanaRegistryTest`.

`OwnCaptureIT`, `RouterExportsIT` and `CoarseRouterIT` failed once, when three clusters and a build shared four cores. Two showed lost datagrams or a sender that was behind. The first had a `degraded` answer just before its pause, whose cause was not established. Each passed with those cores to itself.
