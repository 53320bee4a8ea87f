# Tests restated with the switches' links

`-Dhighwater.simulation.variant=N` gives every seed other delays. With the product unchanged, variant 1 flipped four of the 65 tests of `ShortOfProcessorsTest`, `FullLinksTest` and `KnownGapsTest`, and variant 2 flipped two.
A stream of delays for each link would not have helped: any change of timing also changes who leads, and when.

| before | now | why |
| --- | --- | --- |
| `aSecondPausedSwitchIsRevisedInTimeToo`, `soIsItWhileTheDiskIsFilling`, and the marked `soIsItWheneverItReturns` | All three cases, over ten seeds, are the marked `verySlowMergesReviseASecondPausedSwitchInTime` (R-10). `slowMergesReviseASecondPausedSwitchInTime` passes with tasks of 110 ms, in 16 runs | The first two failed in both variants, and the third passed in one. The product did not keep the claim with tasks of 184 ms |
| `failuresOnFullLinksCostOnlyContributors` and `...InSeeds49To64` | One test of the same 32 seeds, with the same assertion | It first let two seeds break `LateNotLost`, as K-11 does in about one of a hundred. [The second reader](second-reading-links.md) called that eased, and it was undone. So a change of timing can still flip it |
| the marked `lateReportsAreRevisedInTimeOnFullLinks` | Part of `lateReportsAreRevisedWithoutExcuses`, which asks more of the same 400 seeds | It searched about a hundred seeds after any change |
| the two marked tests of PF-4, and that of K-17 | Each begins with a case that fails whatever the delays, and then has its old range of seeds | The same |
| the marked `aLeaderThatFreezesOnPacedLinksCostsNoDeadline` | Every election takes the longest time that was measured | It is about those elections, and had to find one by chance |
| `SendBufferTest`'s model of `isAllHeldBy` | A holder may lack one frame of the open epoch | [The rule changed](../failover.md#options) |
| `SwitchInboxTest` | It calls `drain` | The owner now collects, and is not woken |
| `MembershipViewTest` | The same statements, in the new fields. A random one no longer asks for a hold-down and for relief together | They are one field |

**Unchanged, and still open to chance.** The first case of `spareCopiesYieldSoThatEverySwitchIsOnTimeAndNobodyIsExcluded` failed in 2 of about 35 runs, because narrow outbound links can pass for a full inbound one (K-3).
Each of the three `aNarrowLinkWithAShortQueue...InSeed` tests has PF-4's chance of about one in seventy.
