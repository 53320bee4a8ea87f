# A-1305. A flood on one host could still drop its prefix, and `query apply` could interrupt a route

**Fixed.** All but the third were [seen on real processes](../runs/route-waits-on-real-processes.md), after [A-1304](A-1304-prefix-does-not-outwait-every-part.md).

| what happened | cause | fix |
| --- | --- | --- |
| 2 of 20 hosts' /24s were announced for up to 0.4 s. | The prefix's wait ends with the epoch that lists the host, and its answer was published first. | An answer that lists prefixes is read only once the narrower rules have delivered the same reports' alerts, or after 10 s. Renewals go on meanwhile. |
| After a restart of `mitigate`, the /24 stood for 24 s. | Each rule renews on its own minute, and the prefix's came first. | A request that asks for a prefix's lease also renews the narrower rules' alerts, while it has room. |
| The same, once the host's alert had ended. | Only `mitigate` remembered it. | A prefix that awaited approval is renewed with `unsafe_for_routes`. |
| With a range, the /24 stood for the whole flood if the next /24 had a flood of its own. | It continued that sibling's run, and so had no wait. | For routes, a key continued no sibling that was still listed. [A-1306](A-1306-host-inside-a-listed-prefix.md) has replaced that. |
| `query apply` withdrew a spread flood's route for 25 s and for 55 s. | A follower worked out `wait_epochs` before it had applied the rule, and gave 1. Nor did that figure count narrower rules that were added next. | The follower counts the rule that it has just saved, and `Handover` asks again once all rules are added. |

## What it costs

A prefix's route waits for the hosts' answer of its epoch, and for one more request if that has news. If the two halves of a range's prefix are first listed in different epochs, the later one now serves its own wait.

| option for the order, weighed by reasoning | verdict |
| --- | --- |
| Wait one more epoch | Every spread flood's route comes 5 s later, and revisions come in any order all the same. |
| Wait for the narrower rules without a limit | One stuck query would switch the prefixes' routes off. |

## Test

In `AlertDeliveryTest`: `aPrefixWaitsForTheHostsAnswerOfTheSameEpochButNotForEver`, `aPrefixIsSentTogetherWithItsHosts`, `aPrefixThatAwaitedApprovalSaysSoWhenItIsRenewed`, `aHostsFloodGetsNoWiderRouteFromAFloodOnTheNextPrefix` and `aFollowerKnowsTheWaitOfARuleThatItHasYetToApply`. Also `HandoverTest`.
