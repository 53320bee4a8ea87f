# Trying to break the evidence for wide routes

A model that wrote none of it read `4dcd2d58a`, `96a4fb387`, `131804204` and the `query apply` part of `19cd9b931`. It ran `be1c4fde6` as separate processes, with one coordinator and a GoBGP peer. The load average was 130 to 270 on 32 cores, so it judged no deadline. The same model made the fixes, and nobody else has tested them.

## Finds

| find | at `eb42b7bc` | now |
| --- | --- | --- |
| [A-4501](../bugs/A-4501-carpet-drops-its-network-across-windows.md): a /16 for one /24, across windows | passed | fixed |
| [A-4502](../bugs/A-4502-listed-host-passes-with-a-carpet.md): a listed host's /24 near a carpet | passed | fixed |
| [A-4507](../bugs/A-4507-host-filling-a-window-passes-with-a-carpet.md): a host that fills a window beside a carpet | passed | fixed |
| [A-4503](../bugs/A-4503-apply-drops-a-network-between-replacements.md) and [A-4506](../bugs/A-4506-cancelled-query-rewrites-evidence.md): a /16 during `query apply` | not run | fixed |
| [A-4504](../bugs/A-4504-ended-flood-dropped-when-the-session-returns.md): an ended flood, when the session returns | not run | open |
| [A-4505](../bugs/A-4505-unlisted-host-passes-with-a-carpet.md): an unlisted host's /24 near a carpet | not run | open |

Each showed at least twice, and passed its control.

**A range's keys passing together is not safe** by itself: any key that passes its threshold near a carpet borrows that carpet's traffic. **Discounting a narrower proved prefix is safe,** since it only takes routes away. Its fault was that it applied too seldom.

## What held

Each is one run.

- With equal windows, a carpet on a /24 spared its /16, and a flooded host on the next /24 spared its own. Once the rule for /24s was removed, the /16 was dropped.
- Two listed hosts in neighbouring /24s got only their own routes from a range.
- A carpet was dropped beside a dead switch, with a window of a minute.
- An `apply` that edited three filters in place dropped nothing more.
- With no session, IPv4 and IPv6 routes were `unconfirmed`, and they were `announced` once the peer had them.
- A share raised no bystander when a flood moved to a router that exports flows, though six first answers listed it. A flood of 5 s that followed a larger one fired with its revision.

## The replaced tests

| removed or changed | verdict |
| --- | --- |
| `RangeRunsTest` | Stricter on time: a carpet has one window, and had six. **Weaker on safety:** no fixed case had a range with a window, and `RandomFloodsTest` accepts any piece with a carpet in the prefix eight times its size. A-4507's test adds such cases. The random test's check is unchanged. |
| `AlertDeliveryTest` | The cases of waits went with the waits, and `WideRoutesTest` has their floods. But `aHostsFloodGetsNoWiderRouteFromAFloodOnTheNextPrefix` had **no replacement as strict,** and A-4507 is its case. |
| `RouteLeasesTest` | As strict. `mitigate` no longer compares alerts, and the new test checks both ways to a prefix's route and its loss. |
| `HandoverTest` | It tested only the deleted waits. The waits for a window and for a long `for` keep their tests. |
| A-991's test | Looser on time, as it must be if a share waits for its routers. It has the same three routers, and still asks for the alert in a stated epoch. Accepted. |
| Two tests of pruning | As strict. They now name the query that may go, their assertions are unchanged, and a new test checks the refusal. |

## Leads that were only read

- If a carpet covers more /24s than `--max-routes`, all are discounted, though most get no route. So is a /24 whose rule is paused, unsafe or has a long `for`.
- A carpet on a few addresses of each /24 gives a range keys that are too far apart to pass together.
- A narrower rule on packets does not spare a wider one on bytes.
- `apply` pauses no rule when only the query for hosts and its own query change, and it ends a replaced rule once the new one fires, which may be before that is proved.
- A proof is never refuted once the query for hosts is cancelled, so a host's flood would then prolong a carpet's route.

Failover, upgrades, Alertmanager, Flowspec and the log's checks of rules were not run.
