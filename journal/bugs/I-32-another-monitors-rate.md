# I-32. An unsampled monitor's flows took another monitor's sampling rate

**Fixed.** Records that name no sampler need `all_monitors_sample` or `sampling_rate`.

## How it showed

Found by an independent tester of the clients and connectors, at `a7807149`. A scripted IPFIX exporter sampled port 1 at 1 in 100, and did not sample port 2. Its options stated only the first, by sampler or by interface.
Port 2's 50,000 packets an epoch were listed as about 5 million, in `ok` answers, in every epoch. No real router was tried.

## Cause

A record with no statement of its own took the rate that all the samplers and interfaces agreed on, unless it named a sampler. A monitor that does not sample has no options, so it never disagrees.

## Fix

`SamplingRates` no longer gives that rate to a record that is set apart from them:

- it names an interface, and options have stated rates for other interfaces only. Interface 0 counts as none;
- it names no sampler, and some template of its stream has had a place for one.

Such a record counts only if `sampling_rate` promises the very rate that the options state. Otherwise the switch is `missing` (`records_unknown_rate`), and a live pipe takes the record for a sampled one.

**The first form of this fix caused a new bug,** which an independent tester found. It gave those records `sampling_rate`, whatever the options said. When a router that samples everything went from 1 in 100 to 1 in 1,000, and said so, `ok` answers were ten times too low.
Another tester found the same where the records name a sampler that no options describe. Those now follow the same rule.

**What remains.** A router that samples everything, and whose records leave out the sampler, sends the same bytes as one with a further, unsampled monitor. Leaving out both would cost every healthy router of the first kind, so that was not done.

## Test

In `ExportedCountsTest`, `anInterfaceDoesNotTakeTheRateOfAnother` and `aMonitorThatNamesNoSamplerDoesNotTakeTheRateOfOneThatDoes` fail without the fix. Five controls pass either way. `anUnsampledMonitorIsNeverScaled` is marked as expected to fail.

The tester's two cases were run again on real processes. Each was wrong in 5 epochs of 5 before the fix, and `missing` in all after it. With a rate stated for port 2, all 5 were right.
softflowd (v9) and pmacct (v9, IPFIX) at 1 in 4, without `sampling_rate`, had no record of unknown rate, before or after. They were `missing` in both runs, since they did not repeat their options in time.

`aPromiseDoesNotOutliveTheRateThatTheRouterStates` fails with the first form. It replaces a test that required the promise to win, and `anInterfaceTakesTheRateOfAnotherIfThatIsAlsoThePromisedOne` is its control.
On real processes, that tester's four scripted routers had each been wrong in 5 epochs of 5, and are now `missing` from all. One whose rate stayed as promised was right in all 7.
`aPromiseDoesNotOutliveTheStatedRateWhereTemplatesNameSamplers` covers an undescribed sampler, for which it fails without the rule, and records that name none. On real processes that router had been wrong in 4 epochs of 4, and is now `missing` from 8 of 8. With a setting that agreed, it was right in all 8.
[An independent tester of the final code](../runs/testing-the-final-code.md) reran the router with an undescribed sampler, and it was `missing` and never wrong.

## Cost

A router that samples everything at one rate now needs `sampling_rate` if only some of its templates name the sampler, or if its options name other interfaces than its records do, such as a bundle's members.
When its rate changes, it is `missing` until that setting follows.
A router that states a rate for one port or sampler, and none for another that has a different rate, is always `missing`, even if `sampling_rate` is right for the second. That includes a sampled core port that `edge_interfaces` leaves out, beside an unsampled edge.
Its bytes are those of a router whose setting is stale, so no setting helps. Have it state a rate for every port or sampler.

## How it was closed

`FlowExportLimitsTest.anUnsampledMonitorThatNothingSetsApartLooksSampled` replaces the marked test. A rate in another observation domain was a trace that went unread. It now applies, or contradicts `sampling_rate` ([Facts about a router](../router-facts.md)).

## Why it is open again

That a count cannot be known does not make it exact. Several templates for one protocol that name no sampler now need `sampling_rate`, which takes the first case from a hundredfold count to `missing` on real processes.

A monitor is attached to one interface, for one family and direction. So records that name no sampler, and differ in any of those, need `sampling_rate`, or the `all_monitors_sample: true` that `source check` prints. The check also covers samplers that are described in another domain, which it had missed.
`MiscountingExportersTest.monitorsOfSeveralPortsShareAnUnnamedSamplerOnlyByPromise` fails without it. On real processes that case is `missing`, and right with the line.

## Records that are all alike

A second reader pointed out that the risk shows in any sampler that no record names. Likeness proves nothing, since the sampled port may be idle. So the line is now needed whenever the records name an interface, or the options are not about the whole device.
`anUnsampledMonitorIsNeverScaled` and `norIsItWhileTheSampledPortIsIdle` fail without that. The cost is one line for a router with a single monitored port.

## What remains

The exporter itself says that the sampler is the whole device's, and its records have no interface, one family, one direction and one template for a protocol. Those are the bytes of the healthy router of [I-116](I-116-replaced-sampler.md), which must contribute with no setting.
A record of 1,001 packets stands for 100,100 there, and for 1,001 here, so no `ok` answer fits both. `aMeterWithoutPortsMayStateOneSamplerForTheWholeDevice` and the marked `itsFlowsAreNotScaledIfItDoesNotUseThatSampler` play the same exports.

## How it ended

The exception for records that are all alike went, with `MonitorDetector`. `MiscountingExportersTest.aSamplerOfTheWholeDeviceScalesRecordsThatNameNoneOnlyIfThatIsStated` replaces the marked test. See [Stated facts about flows](../stated-facts-about-flows.md).
