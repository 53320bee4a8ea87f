# The scripts of earlier bugs, run again

The testers of `0f1b7579` and `2fe60105` left scripts that show their bugs on real processes. Somebody who had written none of the fixes ran them against `ef18d310`. **None showed a regression.** Routers were scripted, but for one softflowd and one pmacct.

They ran up to seven at a time on four cores of a machine whose load average was 25 to 100. To fit, most ran with only the quick compiler and without warm-ups. The repeats below used the product's own options.

## The bugs of `0f1b7579`

| scripts | losses and wrong answers | others |
| --- | ---: | ---: |
| passed as written | 64 | 8 |
| passed after a change, below | 4 | 2 |
| cannot run any more, below | 4 | 0 |
| not run | 0 | 52 |

| script | change, and why |
| --- | --- |
| A-101, A-102 | A share may no longer drive routes, so the rule went to a webhook, which had to hear nothing. |
| A-101, A-106 | Their router does contribute. The scripts looked for epochs 20 to 25 s after the close, and a listener waits 27 s for that router. They now look 15 s later. |
| I-101's exports, I-116, I-117 | The routers were `missing` until they stated the true fact that their `problem` names: `samples_packets_once` or `all_monitors_sample`. |

| cannot run | why | what holds it instead |
| --- | --- | --- |
| I-109 | `stamp_by_arrival` is refused. | `MiscountingExportersTest` |
| I-36 | A pipe from tcpdump is refused. | `LiveTrafficIT` |
| K-23 | Voters that all rebooted now wait for a switch, and the script waits for them first. | `WrongClocksTest`, `WrongClocksIT` |
| O-104 | It builds a commit that the history no longer has. | `UpgradeIT.aCopyThatIsUpgradedAgainGetsAnotherId` |

## Scripts that failed while the cores were full

These count as passed above, and each was repeated with idle cores to spare.

| script | with full cores | repeated |
| --- | --- | --- |
| D-7 | The start took 81 s, where 60 are allowed. | Just under 60 s beside two other clusters, and then 49 s. About 18 s of those are five JVMs starting. |
| S-101's standard mix | 14 first answers lacked the flooded switch. | None did. |
| S-102 | One first answer was `no_data`, and the flood's others were `degraded`. | All were `ok`. |
| I-102 with pmacct | One epoch had 10,017 packets for 9,960, where 0.5% is allowed. A stall of the sender would explain that, since a flow is taken to be even, but none was recorded. | All six were right. |

A-103, A-105 and A-107 were too late to begin at the first attempt, and passed at the second.

## The bugs of `2fe60105`

G-101 to G-104, the second flood and both cases of stated facts passed. The routers' 24 cases could not start, since six use a removed setting. Without those settings none gave a wrong answer, and G-203's and G-204's routers were `ok` and right in 12 epochs of 12.
Three routers whose cards disagree with their header's uptime are now `missing`, as designed. Their test in the project [was weaker than the cases](test-changes-stated-facts.md), so it has gained the reason for `missing` and both controls.

All 13 healthy set-ups of routers contribute, once the questions of `source check` are answered truly. Twelve are `ok`, and Huawei's whole seconds are `degraded`, as before. An earlier attempt was void, since its player fell a minute behind.
`source check` asks three more questions of Junos with timeouts of 10 s, but a run showed that it needs only `samples_packets_once`. The runs with no facts at all were not repeated.
