# Inputs on real processes, after the last fixes

These are the independent testers' cases and surveys, each run once on two shared cores. Routers are scripted, and probes and tcpdump real.

| at `26db179b` | result |
| --- | --- |
| 39 cases of earlier bugs, each with its control | all pass |
| 26 cases of vendors' exports | none wrong, and no healthy one `missing` |
| 14 publicly reported exporters | none wrong. Two firewalls' formats are not read, and Nokia's needs a line ([I-606](../bugs/I-606-interval-and-space.md)) |

At `2f1303e7` the 39 and the 26 were run again, and all passed but one. With a real pmacct, I-102's flood was listed as 10,014 and 2,992 packets, for 9,960 and 3,040.
That is 25 ms of its traffic across a close. The sender shared its cores with three other clusters, so it may not have sent evenly, but that was not shown.

At `c46685f8` only the cases of I-914 to I-919, PF-822 and the first forms of PF-814 were run, without their controls. All pass.

## Surveys of 60 random routers

No epoch was wrong in any, with `stamp_by_arrival` or without. Four flow routers' queries were refused in each.

| survey | build | routers that contributed | promised epochs `missing` |
| --- | --- | --- | --- |
| flows, seed 90127 | `d81c78c9` | 54 | 12 |
| | `26db179b` | 53 | 28 |
| flows, seed 31877 | `26db179b` | 50 | 66 |
| | `2f1303e7` | 51 | 51 |
| sFlow, seed 4711 | `d81c78c9` | 60 | 1 |
| | `26db179b` | 60 | 3 |
| | `2f1303e7` | 60 | 0 |

So fewer flow routers contribute than before. The survey gives none `cuts_idle_flows`, and 32 of the last 51 epochs are at routers with two timeouts of 60 s ([I-683](../bugs/I-683-two-long-timeouts-start-late.md)).
Eleven are the first epochs of routers that repeat their flows' starts, where the switch had not heard a flow's earlier record. Eight follow a reboot or a queue that was taken for a longer stall, and were not traced further.
