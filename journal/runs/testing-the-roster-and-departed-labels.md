# Testing the roster, the live views and departed labels

A model that had not written the code ran these on three cores of a shared machine, whose load was between 10 and 100. Each ran once, unless it says otherwise.

## On real processes

| what was run | result |
| --- | --- |
| A second flood follows a larger one as a small router falls silent, or its switch is killed | Held in both. The alert came 5 s after the flood began. The silent case ran before the fixes below |
| Three coordinators. The leader and the switch of a router with 87% of the traffic are killed together | Held, before the fixes below. A bystander was not raised, and a later flood fired with its first answer |
| In that cluster, a sum and a distinct count by label, over 30 s. Six versions of the list rename labels, remove the smallest, and bring two back with other limits. A switch restarts meanwhile | Held. All 52 answers were `ok`, and listed the labels and limits that the script worked out from the traffic, but for one label that lay on its threshold. The windows restarted once, when the smallest label came back after it had left them |
| An upgrade from `2fe60105`, after which the switch with 87% of the traffic stays away | No bystander was raised, and a flood fired with its first answer. A share `OF matched` did not fire, which showed that the first fix of A-1102 was incomplete. After the second it fired with its first answer |
| [A-106](../bugs/A-106-scrape-lacks-a-router.md)'s steady flood at a router that states its sampling rate once a minute | Held: 20 of 20 scrapes had it. The old script wanted epoch 20 only 20 s after its close. Revisions came after 27 s, or up to 55 s while the rate was awaited, and none was missing from epoch 4 to 21 |

## In unit tests

- The wrong actions that were left as limits gave [A-1101](../bugs/A-1101-hidden-flood-waits-five-minutes.md) and [A-1102](../bugs/A-1102-dead-switch-doubles-a-filters-share.md). [Three are real limits](../shares-of-the-whole-network.md#which-of-the-limits-are-real).
- With 4,000 noisy switches, [the roster](../switch-roster.md) takes at most 66 kB and 13 ms in a tick.
- [The largest scrape](../live-views.md#why-the-largest-scrape-was-slow) read its answers twice, and now takes half the time.
- The replaced unit tests are as strict as the old ones.

## Not run

A-1101 on real processes, the console, a second process under one switch's id, a switch whose clock is behind, and a router that declines every second epoch.
