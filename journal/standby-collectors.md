# A standby collector

**Outcome.** A router may export to two collectors. Both measure and report every epoch, and each answer counts one whole report of the router. Killing either costs no epoch.

## The problem

A restarted collector is blind for about 15 s, and a dead one for good, and one collector serves a thousand routers. A second process under the same id made things worse: [the switch was then `missing`](bugs/R-101-two-processes-of-one-switch.md).

## Options

Only the last was built. The others were reasoned about.

| option | what we found |
| --- | --- |
| The standby has ids of its own | Every answer counts the router twice, unless the merge, windows, revisions and `device` filters all learn of pairs |
| The standby keeps its frames until it is told that the first has failed | It halves the reports. But a live collector can be blind, so the order can come only after the close, and a silent one takes 1.75 s to give up. That is after the cutoff |
| A lease in the log names the collector that counts | The same delay, and none can be had without a majority |
| **Both report under one id, and the first whole report counts** | There is no failover to get wrong. It costs twice the reports, and twice the decoding |

## Why nothing counts twice

No new rule was needed. A frame is named by its incarnation, so the two reports are two runs of one switch and never mix. `Shares` gives a switch to one participant of a merge, and its `Scanner` reads one whole run.
A revision merges anew, and may read the other report in place of the first. Its kept counts are used only for the same runs. An extension adds only switches that the answer lacks, and a pane is one merge's.

Either report is true of the router's traffic, because a listener seals a whole report only on the evidence of the exports themselves. A capture has no such evidence: an idle link looks like no traffic. So only a listener may start with a standby's certificate.
Which report is first depends on timing, as does which switches are in revision 0, and we take that to be independent of the meters' coins in the same way.

The role is in the certificate, `switch-7-standby`. With a flag in the configuration, a stolen key could report beside the real switch without being called a duplicate, and neither collector's key could be revoked alone. Two processes with the same role are still duplicates.

## What had to change

| the trouble | the change |
| --- | --- |
| The two displaced each other's connections, and were rivals | Sessions and incarnations go by id and role |
| A partial seal tells the merge not to wait for its switch. A collector that has just started would so have pushed the other's report into a revision | Its home keeps that seal back while the other collector may deliver. Each collector tells all its holders of an incomplete epoch, so a router that neither has whole delays nothing |
| Both collectors' progress would double the lower bounds that thresholds come from | A standby's progress and early reports are taken only in an epoch that the first did not begin. After a death the bounds are too low for an epoch, which costs reports only |
| A switch's runs shared one quota of decoded words, of which an honest switch may use 72% | Each certificate has a quota |
| News of switches with two homes began at the lowest id, and thousands of pairs would have starved the rest | The switches take turns |

## An outdated report

A collector that returns from a cut seals a whole report by its old plan, and that [could be the first](bugs/R-961-outdated-report-beats-the-standbys.md). Only the last option was built.

| option | what we found |
| --- | --- |
| The merge prefers the newer plan among the reports that are held | It may have read the old one before the other comes, and a `degraded` answer cannot be replaced, since a revision needs another switch |
| The collector calls an epoch without a watermark incomplete | That loses the router for every query when both were cut off, although most plans have not changed |
| The home keeps an outdated seal back for a fixed time | Two outdated collectors wait for each other, and every answer waits with them. A seal that is let go later can still displace the good report in a revision |
| **It keeps the seal while a better report may come or is held, and homes tell each other what they keep** | A current seal costs one lookup. Of two outdated ones, that by the newer plan goes at the next heartbeat |

The seeded test found one more loss of revision 0, in five sites only. The two collectors may then have no coordinator in common, so a restarted one's partial seal did not wait. A peer's word that it is the router's home now shows the other collector.
Our first rule also asked that the peer's last heartbeat had it keeping up, and failed 4 of 10 seeds: a quiet switch is in that set only just after each status.
The two collectors also shared one allowance of repeated plans, so the second could be held back in a run of changes. That was found by reading, and each now has its own.

## Limits

- A report that lost over 36 samples [gives way to the other](bugs/R-961-outdated-report-beats-the-standbys.md#a-report-that-lost-samples). Below that, the first whole one counts.
- Admission prices the merge for one report of each router. The second is decoded and sketched too.
- If neither collector is healthy at a close, an outdated report can still be merged before a better one comes.

## Checked

`StandbyCollectorsTest` gives every simulated switch a standby, in any site. It kills all first collectors and then all standbys, and finds every switch in every first answer, all `ok` and true to exact counts.
It also runs the simulation's usual faults, windows and edits, with incomplete epochs at both and paused standbys. `StandbyCollectorIT` kills a real collector of three sFlow routers, which `fleet apply` set up.
