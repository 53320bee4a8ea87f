# Testing the clients and connectors

An independent tester read the code of the inputs, alerts, mitigation, the query language, the API, the clients and the console, and tried what looked likeliest to break.
The commit was `b8e48d7c`, unchanged, with every node as its own process. The runs had four cores of a shared machine whose load average was 70 to 200, so they show nothing about deadlines.

## Finds

Each showed in at least two runs or tries, and its control was right.

| | what happens | control |
| --- | --- | --- |
| 1 | dumpcap restarts into the same pipe. The epochs of the gap are `ok` and exact, with 548, 182 or none of 1,000 packets | no restart |
| 2 | A flow record's TCP flags are the OR over its packets. With softflowd, `HAS (syn, NOT ack)` finds none of 100 SYNs, and `HAS (syn)` counts 1,000, both `ok` and exact | tcpdump on the same frames |
| 3 | `query apply` makes other operators' rules the caller's. `mitigate` then obeys a stranger's rule, or no longer its owner's. With one owner, a route is withdrawn for 5 s in mid-attack | a query that is not edited |
| 4 | In the C locale, `query add` saves another label than `Müller GmbH`, and its `ok` answers are empty. `--json` and `--csv` print `M?ller`. The API also takes Latin-1 text without complaint | a UTF-8 locale |
| 5 | After `query apply`, a flood that only the old query's revisions list raises no alert | a query that is not edited |
| 6 | sFlow samples from egress are counted a second time, unless `edge_interfaces` is set | ingress only |
| 7 | pmacct's pings are counted under destination port 2048 in IPFIX and NetFlow v9 | NetFlow v5, softflowd, tcpdump |
| 8 | An IPv6 packet whose routing header pushes its ports beyond `-s 160` is counted with ports 0 | a shorter header |
| 9 | IPFIX in a live pipe loses a biflow's other direction, and its stated sampling rate | the same messages to a listener |
| 10 | The keys `Acme Cloud`, `Hosting` and `Acme`, `Cloud Hosting` share one alert | labels that join differently |
| 11 | Revisions of final epochs do not restart a firing key's hold-down, so one of 40 s ended after 20 s | the same flood at a healthy switch |
| 12 | If a destination is removed just after its rule, a healthy webhook may never hear `resolved` | 6 s between the requests |
| 13 | The retry of a saved query gets a 400 once a switch that it names has been renamed | the retry before the renaming |
| 14 | A NetFlow v9 router that exports late in each second has its flows placed that much too early, in `ok` and exact answers | exports early in the second |

Finds 6, 9 and 14 used scripted exporters. [The reference](../../docs/reference/captures.md#traces) mentions the behaviour behind 9 and 14, but no known issue does.

## Runs

| run | result |
| --- | --- |
| Known traffic into captures and exporters, five runs | Finds 1, 2, 6 to 9 and 14. In one run two pmacct exporters were never heard, and their switches were rightly `missing`. Why was not found |
| `query apply` with GoBGP, labels and locales, two runs | Finds 3, 4 and 10 in both. Two commands in a row were too slow to show find 12 |
| Alerts with paused switches, three runs | Finds 5 and 11 in two, and find 12 in one of those. The third started too slowly, and the script gave up |
| Removing a destination, 16 tries | 6 of 12 were never resolved. All 4 controls were |
| Changes that arrive late, lists that are removed and saved again, and `query apply` with clocks 7 s ahead and 4 s behind, two runs | Find 13. No late change undid a later one, labels were right, and 14 replacements left no epoch out |
| 79 to 88 random queries against an exact count, on three coordinators and three switches; one run without faults and four with | No wrong answer in 9,828, of which 684 were revisions. See below for one failed run |
| `mitigate` while the leader was paused twice for 44 s and killed, `mitigate` was paused and killed, and `gobgpd` restarted; one run | Every route came and went as documented. The script flagged one, which had only gone with `gobgpd` for 2 s |

The random queries used changing lists, awkward labels and extreme values. The faults were kills and pauses of one coordinator, pauses of two, pauses of a switch, and a webhook that was down.
Those runs also checked that printed queries read back the same, that excerpts match, that `promtool` parses the metrics, that `query watch` neither skips nor repeats, and that every alert fires and is resolved.

The run with seed 2 failed, with six alerts said to be absent. It printed three. In each the alert had fired from the next epoch, whose answer can be published first, and the checker did not allow for that.
The checker was changed to allow it only if that answer really came first. Seeds 4 and 2 then passed, though a seed does not fix the faults. The other three cases were not examined.

## Leads that are left

- The console was only read. The Java client ran only under the command line. No run had a network cut, five coordinators, or a pcap file as its trace.
- A listener reads a template without ports or flags as 0, and still serves queries on them.
- sFlow's 128-byte headers can be cut as in find 8. A dumpcap that has restarted is not inspected again.
- A Flowspec rule for an SCTP key leaves out the ports, and so drops more than the key.
- After its pause, `mitigate` announced a route for an attack that had ended, and withdrew it within about a second.
- A list's `PUT` that was given up can still create the list after a later `DELETE` got a 404.
- A key that returns while its earlier epochs wait for flow exports may be resolved, and fire again only with the next answer.
- `query history --key` takes a key in another spelling, such as the API's with commas, for one that was not listed.
