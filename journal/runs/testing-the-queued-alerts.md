# Testing the queued alerts and the rules for routes

A model that had not written the code tested [the queue](../queued-alerts.md) and [the rules for routes](../safe-route-rules.md) on real processes, at `c734013d`.
Each cluster had one switch that replayed a scripted trace, and shared three cores with its webhooks and GoBGP. Each case ran once. The machine's load was 80 to 107 on 32 cores, and 10 to 16 at the ends of the timed runs.

## What failed

All four were found by reading, shown by a failing test, and fixed.

| bug | on real processes |
| --- | --- |
| [A-1201](../bugs/A-1201-chosen-threshold-drives-routes.md): a chosen threshold drove routes | Before the fix, `--threshold auto` turned 10 Gbps into 300 Mbps, and eight ordinary hosts were blackholed within 4 s. After it, the edit and the rule were refused. |
| [A-1202](../bugs/A-1202-undeclared-mitigate-obeys-a-share.md): an undeclared `mitigate` obeyed shares | Not run. |
| [A-1203](../bugs/A-1203-prefix-fires-before-its-host.md): a prefix fired before its host | After the fix, a /25 that fired an epoch before its host awaited approval. A spread flood's /25 was announced 9 s after it began. |
| [A-1204](../bugs/A-1204-large-request-blocks-a-webhook.md): a large request blocked a webhook | After the fix, a webhook with a limit of 100 kB got its whole backlog. |

## What held

**Six leaders of three coordinators were killed in 110 s,** with a retention of 60 s. The truth was counted from the trace. Every alert that fired also ended, none ended before it fired, and none was false.

| the webhook | true alerts | heard | folded | repeated events |
| --- | --- | --- | --- | --- |
| healthy | 440 | 440 | 0 | 20 |
| down for over 115 s | 440 | 440 | 0 | 0 |
| replies after 6 s | 440 | 440 | 0 | 260 |
| loses two replies in three | 440 | 440 | 0 | 1,142 |
| down for over 80 s, and then takes 100 kB | 440 | 440 | 0 | 0 |
| down for over 115 s, under 20 rules | 21,120 | 9,888 | 11,232 | 0 |

An alert on a total fired and ended once through the same faults.

**A forced start and then a restore, in mid-flood.** A healthy webhook and one that had been down each got `former_cluster` first, both times. Each then held exactly the two floods, under the new cluster's id.

**An upgrade from `2fe60105`, in mid-flood.** Three webhooks were up, down throughout, and down after the first alert. Each heard all three floods begin and end, with no repeat. Both routes stood through the upgrade.

## The delay

Each figure is the median and the worst of seven floods of ten times the threshold, in milliseconds. A flood came whole, 1 s into its epoch. A window of 10 s turned early notices off.

| from the flood | `2fe60105` | `c734013d` |
| --- | --- | --- |
| to the webhook, with early notices | 93, 184 | 105, 189 |
| to `mitigate`'s announcement, with them | 97, 400 | 114, 396 |
| to the webhook, without them | 4,228, 4,347 | 4,265, 4,357 |
| to `mitigate`'s announcement, without them | 4,300, 4,433 | 4,324, 4,452 |

The differences are smaller than the spread within either run, and one run of each cannot resolve them.

A storm of 17,280 events in six epochs did not slow the answers. They could be read at most 121 ms after the close, against 166 ms before the storm. The old release's figures were 105 and 178 ms.
