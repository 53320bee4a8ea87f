# A-1203. A flood on one host still dropped its prefix, if the prefix fired first

## How it showed

It was found by reading the fix of [A-1001](A-1001-host-flood-drops-a-prefix.md). A prefix has other traffic too, so at equal thresholds its early notice comes before its host's, and its route stood until then.

It was worse if the flood began late in an epoch. That epoch could list the prefix and not the host. The host's alert then began later, and the prefix stayed dropped for the whole flood and its hold-down.

## Cause

`mitigate` compared the alerts' first epochs exactly, and nothing ordered their arrival.

## Fix

A host's alert explains a prefix's if it began at most one epoch later. The leader makes a route rule wait one epoch longer than its owner's quickest rule for each longer prefix.

It has a cost. Beside a rule for hosts, a spread flood's route now comes with its second answer, 5 to 10 s after it begins, and no longer with an early notice. A rule for prefixes that stands alone is as quick as before.

| option, weighed by reasoning | verdict |
| --- | --- |
| `mitigate` delays every prefix | It cannot know whether a rule for hosts exists, so it would slow those that have none. |
| Send an epoch's alerts together | It leaves the flood that begins late in an epoch. |
| Wait for any owner's rules, or the slowest | A stranger's rule with a long `--for` would switch the prefix's routes off. |

## Test

`AlertDeliveryTest.aPrefixsAlertReachesMitigateOnlyAfterAHostsCouldHave` and `RouteLeasesTest.aHostThatPassesItsThresholdOnlyInItsFloodsFirstWholeEpochHoldsThePrefixBack`.
