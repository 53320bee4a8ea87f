# I-911. A port that joined a bundle was left out if it was seen again

**Fixed.** Traffic by a port in neither list always keeps the switch `missing` ([the decision](../sflow-directions-and-edges.md)). The test is `EdgeListTest.aShortStayInAnUnlistedBundleCostsItsEpochs`. The sections below describe the earlier, partial fixes.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. It left the bundle after 15 s, or was still named as an output. Its flood was absent from `ok` answers.

## Cause

Being seen after an epoch shows that a port exists, and not that its traffic had its name then.

## Fix

An unlisted port whose flows began as a listed one's steady flows stopped keeps its epochs out, and the switch prints `core_interfaces`.
A bundle that was busy before gives the records of a core link beside an edge port that idles.

Two rules for that were tried in virtual time, each on 20 routers of each kind, for 480 epochs. Every router had one listed port, a busy unlisted one, and no `core_interfaces`.

| rule | wrong, after a stay of 10 to 15 s | `missing`, steady edge | `missing`, a flow every 2.5 s | `missing`, a pause of 10 to 15 s |
| --- | ---: | ---: | ---: | ---: |
| as it is | 70 | 0 | 0 | 0 |
| any unlisted port needs the line | 0 | 480 | 480 | 480 |
| it does while a steady listed port has stopped | 0 | 0 | 74 | 70 |

Neither was kept, since the docs allow such routers to go without the line. A stay and a pause differ only in what the unlisted port carries, and a core link takes over a pausing port's traffic too. So a rule that finds every stay costs those pauses their epochs.

## Test

`EdgeListTest.aPortIsMissedThoughItLeavesItsBundleAgain`, with the control `aNewCorePortBesideASteadyEdgeCostsNothing`. `soItIsIfTheBundleWasBusyBefore` is marked.

## Cost

That line, if a core link first carries traffic just as an edge port fails.
