# Testing slower routers and reroutes

A model that tested the clients and connectors, and had not written them, tried to break the changes from `2f1303e7` ("before") to `13b823cd`, and then plain use.
It found nine bugs, five of which those changes had caused or widened. Each showed in 2 runs of 2, and passed its control. Eight were rerun once after their fixes, and passed.

Every node was its own process. Routers were scripted, and GoBGP and Alertmanager were real. Up to six clusters shared two cores, on a machine of 32 with load averages of 45 to 139, so no deadline was judged.

## Finds

Each had one coordinator.

| bug | case and result | control | before | passed at |
| --- | --- | --- | --- | --- |
| [A-942](../bugs/A-942-reroute-raises-a-bystander.md) | 40 Gbps moved to a healthy router that exports flows. A customer with 4.5% was blackholed as over 30%. | It moves to a switch that is on time. | not run | `6a620028` |
| [A-945](../bugs/A-945-slower-router-loses-its-route.md) | A router's delay grew from 22 to 77 s, and a flood's smaller part ended elsewhere. The remaining 48 Gbps had no route for 97 s. | The delay stays. | not run | `6a620028` |
| [A-944](../bugs/A-944-slower-router-is-called-degraded.md) | The same growth at the only router raised `degraded` for epochs that were all `ok`. | The delay stays. | not run | not rerun; it shares A-945's fix |
| [A-941](../bugs/A-941-latest-goes-back-for-a-slower-router.md) | The same growth, as a flood began elsewhere. `latest` and scrapes went back 45 s, and lacked the flood for 25 s. | No flood. | right | `6a620028` |
| [A-943](../bugs/A-943-import-drops-a-headings-scale.md) | `lists import` misread 6 of 15 headings, such as `Limit pps (thousands)`. | `Limit (kpps)`. | 2 of 15 | `6a620028` |
| [I-972](../bugs/I-972-one-sum-of-totals.md) | The second of two cards' totals rose over the switch's restart. All 8 answers after that statement were `ok` without a flood. | The first card's rises. | as wrong | `e79b8f47` |
| [I-971](../bugs/I-971-totals-from-another-port.md) | Two streams differed only in their source port, and one's totals ended the wait for the other's. 12 of 12 answers were `ok` without a flood. | Their domains differ. | `missing` | `e79b8f47` |
| [I-943](../bugs/I-943-a-line-cards-own-uptimes.md) | By arrival, NetFlow's uptimes were 2 hours behind their header's, or 2 minutes ahead. Bursts counted two epochs late, and 8 of 12 answers were wrong. | No offset. | `missing` if behind; as wrong if ahead | `5c2a5312` |
| [I-973](../bugs/I-973-short-bundled-flood.md) | Over sFlow, a port joined a nearly idle bundle. Two answers were `ok` without its flood. | It stays alone. | `missing` | `e79b8f47` |

A pause of the router's switch for 20 s also showed A-945, once: with a hold-down of 15 s, the route went for 27 s. Its control passed at `5c2a5312`, and the case at `6a620028`.

## Other runs

| run | result |
| --- | --- |
| By arrival: headers in whole seconds, and an uptime that wraps | Right in all 12 epochs, at `13b823cd` and `e79b8f47`. |
| By arrival: uptimes 2 minutes behind their header's | `missing` in all 12, in three builds ([I-979](../bugs/I-979-card-behind-its-header.md)). |
| An exporter with totals changes its source port, or restarts, at `e79b8f47` | Never wrong. It was back after 3 and 5 epochs. |
| Three floods, five rules, approvals and a withdrawal, with three voters. The leader was killed, the next one paused, and then the router's switch | 101 watched answers were right, with no gap or repeat. There were three incidents with the right peaks, and the decisions held. One alert was **resolved in mid-flood**, which led to A-945. |
| 60 random sFlow agents, at `e79b8f47` | 1,420 epochs were right, none wrong and 20 `missing`. Three of those **failed** the check, at two agents with 2 samples a second (`exporter_silences`). |
| Batches, edits, lists, streams, watches and alerts under 6 random faults, with three voters, at `e79b8f47` | **57 checks failed**, as described below. 2,251 streamed answers, 87 retries and 147 alerts passed theirs. |
| The same with 4 faults, at `5c2a5312` | **3 checks failed**, all of the list of queries. |

Three failures in each of the last two runs came from a checker that does not expect incidents' follow-ups in the list. The second run showed that those were the only difference.
The other 54 were floods whose key's next alert began over 12 epochs later, in a run that stopped every coordinator three times. That is allowed if their revisions came after that alert. The order was not kept, so this is **not traced**.

Three runs could not be judged: admission refused one's query, and two started too slowly.

## Leads left

- Trace those 54 floods.
- `mitigate approve` exits with 6 for another spelling of an IPv6 key.
- After A-941's fix, the current answer stood still for the run's last 40 s, while the router caught up.
- The console, captures, narrow links and the flow cache of a newly busy switch were only read. Scrapes were fetched without Prometheus.
