# A last test of the clients and connectors

An independent tester read the code of the API, the clients, the console, alerts, mitigation and the traffic inputs, and tried what looked likeliest to break.
The commit was `a7807149`, unchanged, with every node as its own process. The runs had four cores of a shared machine whose load average was 70 to 280, so they show nothing about deadlines.

## Finds

Each showed in two runs of two, and its control was right. Finds 2 to 7 are wrong answers that say `ok`.

| | what happens | control |
| --- | --- | --- |
| 1 | A coordinator that is cut off serves old names of switches in `GET /v1/devices`. `query add` then saves a query for the wrong switch, and `query apply` replaces a right one with it. Both exit with 0 | no cut |
| 2 | With the guide's `softflowd -6` and `-v 5`, or pmacct's NetFlow v5, answers lack all IPv6 | NetFlow v9, IPFIX, sFlow, tcpdump |
| 3 | softflowd's bytes include Ethernet padding and MPLS labels. A SYN flood of 40,000 bytes an epoch reads as exactly 46,000 or so | frames without padding; pmacct; tcpdump |
| 4 | An exporter's unsampled port takes the sampling rate of its other port, and reads 100 times too high | options that state both rates |
| 5 | An even flow whose times are whole seconds, with 500 packets before a close and 900 after it, reads as 1,400 and none | times in milliseconds |
| 6 | With receive offload on, softflowd and pmacct's sFlow read about 500 of 10,000 packets. The guide turns it off only for tcpdump | offload off |
| 7 | With `edge_interfaces`, flows whose ingress interface is 0, as pmacct's are, are left out as transit | no such setting |

Find 4 used a scripted exporter, and [the reference](../../docs/reference/flow-exports.md) states the rule behind it. The other exporters were real.
Finds 2 to 7 became [I-34](../bugs/I-34-netflow-v5-has-no-ipv6.md), [I-35](../bugs/I-35-softflowd-counts-padding.md), [I-32](../bugs/I-32-another-monitors-rate.md), [I-33](../bugs/I-33-flows-in-whole-seconds.md), [I-36](../bugs/I-36-receive-offload-merges-packets.md) and [I-37](../bugs/I-37-unknown-interface-taken-for-transit.md).

## Runs

| run | result |
| --- | --- |
| A switch is renamed while a coordinator is cut off, two runs and a control | Find 1. The other lists that were read there gave a 503 |
| Ten kinds of frame into tcpdump, sFlow, and three versions each of softflowd and pmacct, and a second run of the cases that failed | Finds 2 and 3. VLAN tags, IP options and tunnels were right everywhere |
| Two monitors in one exporter, two runs | Find 4 |
| softflowd's biflows and forms of time, one run, and two of a flow across a close | Find 5. The other forms were right. With softflowd's PSAMP the switch was `missing` throughout in two runs, and why was not examined |
| softflowd and pmacct at 1 in 4, three versions each, one run | Right in 24 epochs, and `missing` from the last epoch of each |
| Receive offload and edge interfaces, three runs | Finds 6 and 7 in two. The first ended in its set-up, for lack of `ethtool`. pmacct's flows were `missing` with offload and without, so show nothing about it |
| `query watch`, `add` and `apply`, a webhook and leases, on five coordinators and on three, under 18 cuts, pauses and kills | Nothing wrong in 115 answers, 68 alerts, 39 additions and 42 applied versions |
| The console in Chromium: follow-ups of awkward labels, and submitting while its coordinator is cut off or paused, one run | The follow-ups showed their own key. It moved on, and added no query twice |
| 523 requests with extreme values, and 18 awkward labels in excerpts, alerts and metrics, one run | No 500 and no wrong answer. `query history --key` still takes another spelling of a key for one that was not listed |
| 28 awkward sets of keys into `mitigate` and GoBGP, one run | Every Flowspec rule was as asked, and was withdrawn |

## Leads that are left

These come from reading, and were not run.

- `members list` prints the view of a coordinator that is cut off, with no warning. That was later reproduced, and fixed as [A-32](../bugs/A-32-members-list-from-a-cut-off-coordinator.md).
- After an unknown outcome the console keeps a query's idempotency key. If that query was saved and then cancelled, submitting it again may show the cancelled one as standing.
- A NetFlow v5 header without nanoseconds would place flows up to a second early.
- A revision of a final epoch that brings more keys than a rule has room for raises no `too_many_keys` alert.
- If a webhook's URL is changed while an alert is firing, the old URL never hears that it was resolved.
- `query watch` ends with a cancelled query's last first answer, before that epoch's revisions.
- If `mitigate` is killed while `gobgpd` is paused, its routes may stay.
