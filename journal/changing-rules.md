# Changing a rule, and what it depends on

## The problem

`query apply` changed a rule by adding another and removing the first, after a wait. Each wait missed some case ([A-3402](bugs/A-3402-changing-a-rule-lost-its-alerts.md), [K-3008](bugs/K-3008-apply-brought-back-a-removed-rule.md)). It also changed lists, queries and rules one after another, and a rule for routes acted on each mixture ([A-3401](bugs/A-3401-apply-mixed-old-and-new-files.md)). The options below were weighed by reasoning, and only the chosen one was built.

## A rule changes in place

One command sets a rule's duration, hold-down and `on_degraded`. Its number stays, and with it the progress, the alerts' ids and the decisions. A rule's query, destination and `on_keys` cannot change, since its alerts would then mean something else.

## Mixtures

| option | why not |
| --- | --- |
| Rules first, then queries | It is wrong in the other direction: a shorter `for` then meets the old, lower threshold. |
| Tighten everything first, and loosen last | This was my first plan. A list has no order: one version can add a prefix and raise a limit. |
| One transaction in the log | Lists and edits get their first epochs only when the switches have them, so one entry would still take effect in several epochs. |
| Let new routes await approval meanwhile | An alert that a mixture raised stays firing, and gets its route when the new query lists the key once, whatever `for` says. |
| **Pause the rule** | Chosen. |

A paused rule keeps and resolves its firing alerts, and raises no other key. Ending the pause sets the first epoch that may raise one: that in which the newest versions of its query and lists all hold. So a late revision of a mixed epoch raises nothing either. It is one number in the rule, and one test in `AlertTracker`.

`apply` pauses a rule only if two or more of its query, its lists, its destination and its own settings change. One change alone is atomic. For a rule on prefixes, the changes of the owner's other queries for destinations and other rules for routes count too, and its pause lasts until those hold ([A-5411](bugs/A-5411-a-network-between-two-edits.md)). Webhooks are never paused, since a lost alert is their worse fault.

The pause has no timer. One that lapsed would end in the very mixture that it is for. The price is that an interrupted run leaves new floods without routes until the next run. `alert list` shows that as the rule's trouble, and `apply --dry-run` as a difference.

## What is left

A refusal that comes after a query's replacement does not take that back ([Y-5](bugs/Y-5-a-refused-apply-changed-the-rest.md)). Keeping every old query to the end would need room for all of them at once.

One more gap was only read: a pruned rule whose successor has another destination is removed without waiting for a router's late revisions.
