# Standby collectors and full windows, on real processes

This checks `1d7d16bdc` and `3cd09b4d7` at `44286660a`, from the docs. All was live, on five cores of a host that at times withheld up to 79% of its time.

## Standby collectors

Three coordinators and two collectors were set up by `setup` and `fleet apply`. A separate exporter sent unsampled sFlow for four routers and IPFIX for two, and recorded each packet.
It gave each collector source addresses of its own, so an answer showed whose report it had read, and would have shown a mixture.
Seven queries stood for 13 minutes: sums, one with a key for nearly every packet, a window, a series, early notices, and distinct counts with and without a window. IPFIX forced a revision of every epoch.

| what was done | result |
| --- | --- |
| Either collector killed at a close and restarted, paused, or given 3% and 40% loss (the first only) | No router was lacking |
| The first cut off for 15 s | The same, but see below |
| Each coordinator killed or paused at a close, twice together with a collector | The same |
| Both collectors paused for 6 s | Two or three epochs said `missing` or `no_data`, and the series counted the 14 gaps |
| All certificates renewed; two first and two standby certificates revoked and issued again | All 15 were renewed, and sums lacked no router |
| Standbys removed and added by `fleet apply`; the standby made the only collector after the first was killed | No router was lacking, and the metric of ready standbys followed |
| That collector made a standby again while the first started | Two routers were only in a revision of one epoch, 1.6 s after the close. The cause was not traced |
| **A query submitted, or the secret replaced, while one collector was away** | **In the epoch of its return routers were `missing`, or the answer `degraded`: [R-961](../bugs/R-961-outdated-report-beats-the-standbys.md)** |

In about 2,100 answers and revisions nothing counted twice, no router was a mixture, and every bound held. So did 826 early notices and 11 points of the series.
Two epochs, and the windows over them, could not be judged, because the exporter was held up across their close.
While the host withheld half of its time, three first answers came from the last resort with few routers, and their revisions took up to 14 s, as in [R-10](../bugs/R-10-cold-switches-starve-coordinators.md).

## `ok_from_epoch`

Three shares over samples of 1 in 1,024 had nine edits, while the leader was killed and another coordinator paused for 12 s. Every answer from `ok_from_epoch` on was `ok`, and the coordinators agreed on it. Their values were not checked.
Edits that restarted a window put it off, and new names and looser bounds did not. Raising a `limit` puts it off too, although the window goes on, which is only cautious.

## The rest

`follow.py` recorded both runs, through pauses and kills of its coordinator, with no repeat and no skipped epoch.
`setup` accepted port 0, and named only the path if `--dir` was a file. Both are fixed (`SetupTest`). No new decoders had landed, so none were compared.

## Changed tests

- `WindowAdmissionTest` demanded a refusal that the contract no longer asks for. It now demands the admission and its mark, and the absence of the mark on a high share, which is as strict for the new rule.
- `FleetFileTest` and `PlanCodecTest` only gained cases. The latter's new draws shift its later random values.
