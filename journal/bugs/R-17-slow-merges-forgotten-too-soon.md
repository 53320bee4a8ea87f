# R-17. Slow merges were forgotten too soon, and the last resort was needed again

**Fixed.** If a switch was late and the merge that waited for it was far slower than the last ones, that epoch's first answers had only one coordinator's share of the switches.

## How it showed

Found by an independent reader who searched the code afresh ([record](../runs/search-of-the-merge.md)).

`ShortOfProcessorsTest.slowMergesBeginSoonerInPlaceOfNeedingTheLastResortForGood` failed with seed 4, once other changes had moved its timing. The last resort proposed an answer in the fifth epoch of slow merges.
The merge's own answer still won, and was on time.

## Cause

Those merges took 710 to 1,280 ms. The cutoff goes by the longest of the last four, and one merge in five is longer than the four before it.
After four of 910 ms or less, the cutoff went back to 1,430 ms, and the next merge took 1,278 ms.

## Fix

It goes by the last eight. In an overload or on paced links it still goes by four, since no outlier is ignored there.
That made the one seed pass, but 8 of 50 others still lost a large part of their switches in an epoch after the onset.

Those merges had waited for a switch that could not come in time. So slow merges no longer wait for switches that missed the usual cutoff in both of the last two epochs.
At first one quick merge ended that, and 1 of the 7 seeds that were tried failed for that reason. Now it lasts while two of the last four merges were slow.

Two cases are left. Nothing foretells the first slow merge. And merges of just under 580 ms count as quick, though one that begins at the usual cutoff can then take over 880 ms, probably because it shares the workers with the last resort.
Calling those slow too was not tried, since it would cost late switches of healthy clusters their place. Next, let a merge that is nearly done go ahead of the last resort's work.

## Test

That test passes unchanged. `MergeTimesTest.aLongerMergeAmongSlowOnesIsExpectedAgainForEightEpochs` pins the rule.
`slowMergesDoNotWaitForASwitchThatIsAlwaysLate` fails without the second part, and `MergeTimesTest` has its rule. `aMergeThatIsUnexpectedlySlowCostsNoSwitchThatWasOnTime` is marked as expected to fail.

| that test's scenario, seeds 11 to 60 | with eight merges | and without the wait |
| --- | ---: | ---: |
| the last resort proposed an answer after the onset | 9 | 4 |
| such an answer won, and lacked over a tenth of the switches | 8 | 3 (seeds 37, 40 and 41) |
| the first slow epoch lacked over five switches | 34 | 34 |
| an answer after the onset was late | 0 | 0 |

## Cost

While merges stay slow, one of over 1 s keeps the cutoff before the busiest switches' reports for eight epochs in place of four. One quick merge still ends that.
While merges are slow, a switch that was late twice misses one more revision 0 when it recovers, if it reports after all others and after 570 ms.

## The end

No history can foretell a slow merge, so `MergeTimes` and the rules above are gone. A [provisional merge](../merge-ahead.md#the-remedies) now makes answers over the punctual switches while the late one is awaited, and they are proposed if the full merge is late.
`aMergeThatIsUnexpectedlySlowCostsNoSwitchThatWasOnTime` passes unchanged, in all its 20 seeds. Merges that take over 2 s even from an early start are [R-10](R-10-cold-switches-starve-coordinators.md).
