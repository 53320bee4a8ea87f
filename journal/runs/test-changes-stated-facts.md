# Input's replaced tests, read by a second model

A model that wrote none of the changes compared input's tests at `8227c58c` with those at `2fe60105`. It ran nothing.

**Verdict.** Most are as strict, but for behaviour that was removed on purpose: `stamp_by_arrival`, `loses_nothing`, `frames_are_plain`, other programs' live captures, and the inference of idle cuts, monitors, joined ports and core ports. The changes under "Weaker" go beyond that. Only the first of them gives up a check against a wrong answer.

## What was read

- Read: the whole diff of `traffic/src/test` and of the system tests' `traffic` package (43 files), the diffs of `ClockStepTest` and `SourceCheckTest`, `RemovedKeysTest`, the authors' accounts, and the outside cases that used a removed setting. Of the product, `PipedTrace`, `DeclaredLosses` and `SampleDirections`.
- Not read: the rest of the product, most unchanged tests, and other modules' changed tests. Nothing here shows that a new test fails without its fix.

## The three cases that used a removed setting

- **A first loss, stated from a new port or from the same one (two cases): as strict.** `DeclaredLossesTest.lossesAfterAFirstOneAreNotTakenForNone` keeps the times and both ports, and demands `missing` where the cases also allowed a bound. It drives a collector, not real processes, asserts no reason, and ends before the third statement, at 290 s.
- **A card ahead of its header: as strict against a wrong answer, but restated only in part.** The case demanded `ok` and right answers. `cardsWhoseUptimesCannotBeTheHeadersKeepTheSwitchMissing` keeps both faulty pairs of offsets, and demands `missing`, which follows from the removal. It asserts no reason, so any cause passes. It also drops both controls: two sound cards must be `ok`, and two cards equally far behind, which should now be `missing`. The nearest control, `aLineCardsUptimesAreTakenToBeOnItsHeadersClock`, has one card.

## Weaker

1. **Ports of 0.** Four passing rows of `FlowFieldsTest` put an unknown exporter's ports of 0 in the bound (UDP over IPv6, TCP over IPv4, and two NetFlow templates). They now demand that the ports be believed. So the limit I-27 was widened, not just recorded. A router whose parser gave up can now give a wrong answer by port, where it gave a bound.
2. **`NetflowClockTest`** moved its boot by 1 ms, because the old input now gets a bound. Its sound router with uptimes in multiples of 8 ms is no longer held to those limits.
3. **Two runs are longer:** `ExportGapsTest.aRateThatIsStatedOnceCountsInEveryEpochIfItIsAlsoPromised` (80 to 150 s) and `VendorRecordsTest.aStreamOfOnlyTransitMustStateItsTimeoutToo` (100 to 110 s). They ask for the same epochs, but allow them later.
4. **sFlow's healthy routers get easier input.** This follows from the new rule for directions, but the authors' accounts omit most of it:
   - `aFloodedFrameWithoutIpFromABundleCostsNoEpoch` now states `samples_packets_once`. Then no direction is in doubt, so it no longer shows that a frame without IP is excused.
   - `theValueForNoInputInterfaceIsNotAnIndex` and all of `SflowWithoutInputsTest` state it too, and have no twin without it.
   - The polled row of `twoMembersOfABundleEachCountTheirOwnPacketsIfPolledOrStated` leaves by a polled port, where it left by a bundle. One test of `SflowPortCountersTest` now polls its output.
   - `SflowCollectorTest` lost the row `1 1000, 1/1000/2 2/1000/2`. Its row `8, 7` now demands a complete epoch, and does not check the bound.
5. **`source check`.** `ExportSurveyTest` lost its check that a rising total of losses is reported, and its check that one member alone needs no fact. Three checks that no fact at all is printed now exclude one key each.
6. **`HeldFlowsTest.flowsOfOneKeyShowTheIdleTimeoutToo`** is gone, though records still show an idle timeout. Only its twin with many keys remains.

## As strict

- The rest of `PipeGapsTest`, `LiveSourcesIT` and `ClockStepTest` keep their assertions, on the own capture's pcapng. `LiveSourcesIT` also allows `frames_unwatched`, and its refusal no longer names the card. With `PipeLimitsTest` and `Disorder` went the reordering of piped replays, which now lose the epoch instead.
- Refusals of other writers also demand no record and no complete epoch. `LiveTrafficIT` demands tcpdump's refusal and an unwatched softflowd's absence.
- `EdgeListTest` demands `missing` for every unlisted port. Where it or `SflowTwinHistoriesTest` now accepts a bound in place of `missing`, the epoch must be complete and the bound must hold the truth, though its width is not limited.
- Tests that stated `frames_are_plain` keep their assertions, with a watched card.
- The tests of idle cuts and of a device's sampler run the same exports with and without the fact. The other deleted tests covered only removed behaviour.
- `FlowsFromEgressTest`'s late records now carry the burst's times, which stamping by arrival used to excuse. Five properties gained a fixed seed, with the same number of tries.
