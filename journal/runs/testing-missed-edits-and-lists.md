# Testing missed edits, arriving lists and revision 0

A model that tested the core and had not written it ran `13b823cd` unchanged, on real processes in their own network namespaces. The JVMs ran without the optimising compiler.
A recorded run had four cores to itself while its faults lasted. Up to four of the short cases shared those cores, which were 43% to 97% busy.

No answer was untrue of its contributors, changed, or missed its deadline, and no acknowledged change was lost. Five things broke, and four of them lose a switch's reports.

## The finds

| id | case | result | control |
| --- | --- | --- | --- |
| [R-931](../bugs/R-931-edit-in-a-long-cut.md) | A `device` filter or a count's threshold is edited early in a cut of about 85 s | **The last four epochs never got the switch,** 2 of 2 | A cut of about 25 s held |
| [S-932](../bugs/S-932-paused-switch-gives-up-on-a-list.md) | A list grows to 1.36 MB while a switch is paused | **A share of matching traffic lacked it in two to four epochs,** and sums by label were `degraded`, 2 of 2 | A small list held, and so did 318 kB |
| [S-933](../bugs/S-933-unused-lists-come-first.md) | A switch restarts while two unused lists of 1.36 MB exist | **A query on a small list lacked its first whole epoch,** 4 of 4 restarts | Without those lists, 2 of 2 held |
| [R-934](../bugs/R-934-dead-switch-delays-revisions.md) | One switch is dead, and three miss different edits | **Revisions took 17 to 20 s, and one epoch still lacked two switches after 45 s,** 2 of 2 | With none dead, at most 6.2 s |
| S-935 | New sources flood three or six busy switches | **A count's envelope was 0.86 to 0.99 of the last epoch,** 5 of 6 | At one switch 1.9 times, 2 of 2 |

[PF-817](../bugs/PF-817-a-duplicate-stops-the-proof.md)'s fix held in three reboots of all machines: with one duplicate, with two, and with one while another switch stayed away. The duplicates' homes were not checked.
One run of S-933's case gave no result, since its lists passed the limit on prefixes. Six restarts with one used list, of 318 kB or 1.36 MB, lost nothing, but one gave a `degraded` revision.

## The recorded runs

The answers to the clients' queries were counted again exactly. The first two runs had submissions, edits, cancels, retries, lists, tokens and alerts.
The others had a new checker, with windows, top N, thresholds by label and exclusions. It failed as it should when each answer's first key was removed.

| seed | cluster | faults | answers and revisions | cores busy | result |
| ---: | --- | ---: | ---: | ---: | --- |
| 93101 | 3 voters, 7 switches | 16 | 5,918 | 50% | **failed** on PF-18, and on leads 1, 2 and 5 |
| 93102 | 5 voters, 7 switches; old and empty disks | 12 | 4,109 | 74% | **failed** on leads 3, 4 and 5 |
| 93111 | 7 switches in overlapping cuts and pauses; 311 edits | 17 | 4,346 | 29% | **failed:** one revision took 10.6 s, which led to R-934 |
| 93112 | 12 switches in pairs and one absent; coordinators fail too | 27 | 4,341 | 49% | **failed,** as R-934 would have it: a late report took over 10 s to reach a query 134 times of 8,776, and 10 had not by the end. Also lead 6 |
| 93113 | 8 switches in two processes, one with 800,000 records an epoch | 11 | 294 | 30% | held, with every healthy switch in revision 0 |

Seeds 93111 and 93112 also showed [PF-18](../bugs/PF-18-cut-off-switch-loses-the-secret.md) and [PF-304](../bugs/PF-304-lower-threshold-in-a-cut.md).
The older checker first failed seed 93101 on incidents' follow-ups, and on alerts that early notices fired. It knew neither feature, and was changed to allow them.

## Leads that were not followed

1. After a duplicate was stopped, its switch's reports were held back for over 30 s. Meanwhile an alert from an early notice resolved, and a revision raised it again. One epoch of the overlap was revised 126 s after its close.
2. A switch that woke from a pause of 10 s during an outage measured three epochs by an old list. [PF-818](../bugs/PF-818-switch-wakes-in-an-outage.md)'s longer wait is only for epochs that closed during the pause.
3. When a switch was retired and enrolled again, while two of five voters and another switch paused, 49 answers were `degraded` inside their envelopes. In 44 the reason was a report that was no longer held, though no process had ended.
4. After five voters rebooted, one on an old disk, they were ready in about 22 s. The next revision 0 of twelve queries had one switch of seven, and revisions added the rest. The cores were 94% to 98% busy.
5. A retry of a list or an alert rule gives present figures, such as `queries` and `firing`, and not the same reply (53 of 53).
6. Five revisions were `degraded` with the reason that a report was no longer held. By reading, a current report can only extend an answer that a missed edit has extended, whatever is held.
7. By reading, R-931 also loses a switch that a wholly new filter leaves out.

Not run: wrong clocks, full disks, narrow links, sampled input, early notices' bounds, and a large fleet.
