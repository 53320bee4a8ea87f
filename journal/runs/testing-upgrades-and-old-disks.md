# Testing upgrades and old disks

A model that tested the operator's tools and had not written them followed [the changelog](../../CHANGELOG.md) and [the runbook](../../docs/how-to/runbook.md) on `13b823cd`, and repeated two runs on `1287f1d7`.
It also tried to break the fixes for [O-801](../bugs/O-801-second-upgrade-waits-for-the-first.md) and [O-813](../bugs/O-813-an-old-disk-that-knows-no-switch.md).

Every node was an unchanged program in its own process, on loopback, with HTTPS. A cluster had one to four coordinators, and up to three switches that read small traces. A reboot was a restart without the durability mark.
The checker recounted sums, shares and distinct counts from those traces, and compared what the API gave before and after each step. It did not recount windows, thresholds by label or follow-ups.
Up to four clusters shared three cores, and the machine's load was 50 to 135. So these runs say nothing about the deadline.

## What was found

| | what happens | showed | control, which passed once |
| --- | --- | --- | --- |
| O-951 | O-813's fix is incomplete. The switches are stopped 80 s before an upgrade, and the disks are copied before they return. After a reboot on those copies, a saved query is 404, its id is given out again, and an `ok` answer becomes `no_data`. The receipts stop the cluster only afterwards | 2 of 2, with one voter and with three | the switches stop with the coordinators |
| O-951 | The 404 and the reused id also follow from copies of a new cluster that has yet to hear a switch | 2 of 2, likewise | copies from after the switches connected |
| O-952 | `fleet apply` retires a router whose row begins with `#`, as with the rack `#2` in an ignored column | 2 of 2 | the rack `B2` |
| O-953 | `fleet apply` reads the ifIndex `1,001` as the interfaces 1 and 001 | 2 of 2 | `1001` |
| [O-954](../bugs/O-954-further-column-gives-the-labels.md) | A third column headed `label`, which `0f1b7579` skipped, now gives a list its labels. Three other files with further columns are now refused. The changelog had no step for these | 2 of 2; each refusal once | the heading `tag` |

The tester ran no fix for these.

## What held

Each was run once, unless it says otherwise.

| run | result |
| --- | --- |
| Upgrades from `0f1b7579`, from `d24b93b8`, and from the second through the first. They held queries, lists with awkward labels, tokens, rules, firing alerts and a revocation | Nothing was lost, and 176, 110 and 666 readings of answers were unchanged. Streams gave the same events, and resumed. No retry repeated a change |
| An upgrade from `0f1b7579` after a kill and a reboot of all, with one disk lost, one voter far behind and a non-voter. Then that build's backup was restored | Nothing was lost, on either commit, but for what a backup leaves out |
| Going back to each of those builds by a forced start, and upgrading again | Both served, and reused no id |
| A directory and a backup of `3041888` | The directory was refused, and only its `store/` changed. The backup brought back the standing queries, tokens and rules |
| O-801: copies from `d24b93b8` upgraded three more times, after reboots | Each started, with another cluster id |
| Copies from `0f1b7579` put back after an upgrade and a reboot | All waited, and named a switch's receipt |
| `cert renew --all`, a voter replaced at a new address, a resize, a removal, a forced start on a non-voter, and a restore | No answer was wrong or changed. The restore kept all three revocations |
| Sign-on by the device flow, at a mock provider | A wrong group, audience, issuer or expiry was refused. The token outlived a kill, and was refused after a restore |
| Configuration files, `ca.pem` and a backup, with a byte order mark and CRLF | All were read |
| 66 other spellings of a fleet's file, and 67 of a list's | No number was misread |

## Smaller things

- A standing filter on a label that differs from its list's only by an invisible character begins to match at the upgrade. That is intended, so the checker's complaints about that query were set aside.
- `Limit (MBPS)` is refused. `Limit` with its unit in full-width brackets becomes the column `limit_mbps_`. A row of units beneath the headings drops the column, with a warning.
- A token's file with a byte order mark is refused as not ASCII. In `client_secret_file` the mark is sent to the provider, which refuses the client.

## Runs that did not finish

- Copies from `d24b93b8` were put back without a reboot, and upgraded again. The marks kept all voters waiting for a forced start, which the script had not allowed for.
- One run began before the old build was ready.

## Leads that the tester did not follow

- O-951 should also show if no query stands during the last minute before an upgrade.
- Not run: the Debian package over an archive's files, systemd, an old `mitigate` beside new coordinators, old switches' files with live exporters, Java programs built on the old client, snapshots' restores, expired certificates, sign-on in a browser, and five voters.
