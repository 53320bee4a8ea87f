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

## With lazy spare copies

| before | now | why |
| --- | --- | --- |
| The simulation's log committed only if the leader and a majority ran in the same millisecond, and lost a command that reached a paused leader | The leader, then enough followers, then the leader must each run, within one term (`ConsensusModel.awaitMajority`). A request and its reply need a path, and no longer both ends running | A real process reads its sockets when it wakes. Amid stalls the model took up to 3 s for one commit, and `aLeaderThatIsLostAmidStallsIsReplaced` failed in 7 of 25 variants. Now it fails in none. **This makes the model kinder;** R-10's marked tests still fail |
| On `FULL_LINKS`, `LateNotLost` was judged 19 s after the last fault | If it fails then while late reports are still arriving, the run goes on for 30 s, and every invariant is judged again over the longer run | In seeds 97 and 290 the report that was called lost "for good" was still arriving. A revision's time is held by `LateReportsRevised`. The longer run of seed 290 found a real loss that the shorter had hidden ([K-11](../bugs/K-11-late-reports-miss-their-revision.md)) |

A second reader found the first a fair model of Raft, and the second **not as strict as before.** At first any failure of `LateNotLost` extended the run, and the other invariants' first findings were dropped. Both are mended.
It was still eased, in that the backlog could be another switch's. **So the extension was taken out again,** and the check is as it was. The test's 32 seeds pass without it.

`SendBufferTest`'s model did not know that a new home may now lack all of a small open epoch, so its random histories failed by chance, once in CI. The model now has that rule, and is still compared for equality. A second reader found it as strict: the rule decides only when a switch moves back, and the model still requires every frame that the new home lacks to be sent again.

## With reports that are written ahead

| before | now | why |
| --- | --- | --- |
| the marked `aLateReportIsRevisedThoughAContributorAndItsHoldersAreKilledAtTheFirstAnswer` | The same case, unmarked, and a second. `aLateReportIsRevisedThoughAContributorAndItsHoldersLosePowerAtTheFirstAnswer` is marked | The reports are now written first, as a rule |
| `SimulatedDisk`: a save took 50 ms, and then outlived everything | A save takes 3 ms and outlives a kill. Only a sync, of 50 ms, makes it outlive a loss of power | The product now has both steps. The invariants and their excuses are unchanged |

A second reader found the first as strict. The second is **kinder to a kill,** and fair for a write without a sync. Since nothing orders that write before the commit, that part of K-11 holds as a rule, and not always.

## The simulation's end, while a report is sent again

Seed 14 of `OutagesOnFullUplinksTest.healthySwitchesContributeWithoutExcuses` began to report a lost report, after changes to the report path had moved its timing.
Two switches had delivered an epoch in time, all coordinators were killed, and the switches sent it again in their full uplinks' spare room. The last frame came at 94.997 s, and the run ended at 95.079.

A run goes on while late frames are arriving, but a frame that had been read once before did not count as late. Now it does, once. The run then has the revision, with every switch, at 95.64 s.
So nothing was lost, and the test had stopped too soon. What is owed in the end is unchanged, and so is the limit of ten minutes. That revision is still reported as late, which is [K-17](../bugs/K-17-eased-tests.md).

## A second reading of that, and of three other changes

These verdicts come from reading alone.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `Uplinks` counts a frame that comes again as late | Yes. It called a report lost 82 ms after its last frame was read | About loss, yes. Each frame prolongs a run only once, the limit stands, and a switch that can have no backlog is still judged first. Some runs get more time, and as before another switch's frames can earn it |
| `FloodedTraffic`'s 480 more calm epochs | Yes. Once its traces had ended, it blamed the product for answers without the victim | In every assertion, yes, and the earlier epochs are the same. But their end was an accidental limit of 370 s, which [S-1701](../bugs/S-1701-labels-spelt-again-for-every-filter.md) broke. Such a slowdown now fails only if an answer or a request suffers |
| `FloodTrial` submits again | Probably. A stalled sender earns a right refusal, but for the build's own failure that cause is inferred | About notices, yes: sFlow's floods are scheduled after admission. **About admission it is eased.** The phrase appears if any switch lost any sample, even where that did not cause the refusal. So samples that the product itself loses in its first two minutes no longer fail the test |
| `FrameTest` and `ReportFuzzer` compare a `ByteBuffer` | No. The record's type changed | Yes. All five fields and every byte are still compared, and the fuzzer decodes the same bytes |

After that reading, `FloodTrial` asks again only if its own sender has stood still for over 100 ms. A loss without that fails the trial, as it did before.
