# K-66. The checkers excuse what is promised

**Open.** A busy switch can miss revision 0 of an epoch that closes over 5 s after an outage has ended, and the fault checkers excuse that.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

- `HealthySwitchesContribute` skips an epoch that has two faults, or that began before an outage's 5 s of recovery were over.
- `lab check` skips the contributors of an epoch that began without a majority (`Conditions.hasMajorityThroughout`).
- `SimulationTest` lets full links cost contributors and revisions' times.

## Cause

Each excuse is wider than the contract. Why a switch with a full uplink then misses the answer is not traced.

## Fix

`Invariant.ofContributorsWithoutExcuses` asks for every healthy switch wherever the deadline holds. The product is unchanged.

| excuse removed | runs | seeds that fail only without it |
| --- | --- | --- |
| two faults | `STANDARD`, seeds 1 to 1,000; `FULL_UPLINKS`, 1 to 100 | none |
| both | `STANDARD` with outages only, 1 to 200 | none |
| both | `FULL_UPLINKS` with outages only, 1 to 40 | 2 and 10 |

The sweeps keep both excuses. The first was tried in only one variant of the delays, which does not show that the build would never fail by chance. `lab check` is unchanged.

## Test

`KnownGapsTest.healthySwitchesContributeWithoutExcuses` is marked as expected to fail. Its seed 10 failed in all four variants that were tried.
Full links already have marked tests, for [PF-4](PF-4-healthy-switch-misses-revision-0.md) and [K-17](K-17-eased-tests.md).
