# A-1304. A prefix did not wait for every rule that could list its host

**Fixed.**

## How it showed

The first two cases were [found by reading](../runs/route-rules-with-windows.md), and the others while fixing them. Unit tests with made-up answers showed each. None was run live.

| beside a rule on `dst_ip/24` | what happened to a flood on one host |
| --- | --- |
| A rule on `dst_ip/16..32 OVER 1m` | The range counted as a rule for /16s, so the /24 was dropped at once. |
| The query for hosts gets a shorter window | No edit can do that, but `query apply` replaces the query. The /24's wait shrank at once, and its route then stood for the whole flood, since the new rule's alert began too late to explain it. |
| An edit restarts the hosts' window | The /24's wait ended before that had filled again, with the same result. |
| A quick rule for UDP hosts, and a slow one for all | Only the quick one was waited for. |

`query apply` also knew nothing of these waits. It ended a replaced rule, and so its route, before the successor could fire.

## Cause

A wait was a number for each rule, found by sorting the rules by one length. A range has many lengths, and a number cannot say that another rule has only just begun to watch.

## Fix

One rule in `RouteWaits` replaces the sort and the special case for ranges: [a prefix outwaits every rule that can list a part of it](../safe-route-rules.md#one-rule-for-waiting). The reply to a new rule gives `wait_epochs`, which `query apply` obeys.

## Test

`AlertDeliveryTest.aPrefixOutwaitsEveryRuleThatCanListAPartOfIt` and `aPrefixWaitsAnewIfTheWindowForHostsBeginsAgain`, and `RefusedChangesTest.aRuleForRoutesStaysWhileItsSuccessorWaitsForNarrowerRules`.
