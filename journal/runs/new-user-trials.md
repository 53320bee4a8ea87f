# Trying it as a new user

Someone who wrote none of it follows the README and the tutorial word for word. Two earlier readings are recorded only by their fixes, `2d71291` and `bc66cd6`.

**At 9ec5d9c,** from a fresh clone and an empty Maven repository, on two cores (`taskset -c 30,31`) of a busy 32-core AMD EPYC VM: the demo's first answer came
53 s after the command, build included, and every step of the tutorial worked. `mvn verify` passed at the first try in 24 minutes: 592 tests, and 11 skipped for want of captures.
The tutorial left three things unexplained, fixed in `5c28433`: the envelope, an offer given as a fraction, and `watch` repeating the newest answer.

## As a network operator, on routers' exports

**At e383755, all five of an operator's jobs could be done, and a real GoBGP peer received the route.** Three examples in the docs were refused or failed as written, and are fixed.
Samples make a follow-up much coarser than the docs said. One wrong answer was found, and [is closed](proof-reviews.md#sampled-input).

The set-up followed [the rehearsal](../../docs/how-to/deploy.md), on two cores of a 32-core AMD EPYC VM at a load of 20 to 33: three coordinators, one router with 41 Gbit/s as sFlow at 1 in 1,024 and 0.1% of datagrams lost,
and two with unsampled IPFIX and timeouts of 10 s. The routers were a script, but for one run of softflowd. Every command came from the docs. The tester also reviewed the proof, and had read the listener's code before the
console and the later runs. Every figure is from one run.

| job | result | where it stuck |
| --- | --- | --- |
| Who is attacked, how and where; drop it | The console listed the victims, and one click gave protocol, port, source, router and interface. A 40 Gbit/s flow in IPFIX had its route at the peer after 20.5 s. It was withdrawn 33 s after the flow stopped, with a hold-down of 20 s | The follow-ups ask for 2% of a key's traffic, and got **80%** for 20 Gbit/s of samples, which would hide an attack with two vectors. For a key in flow exports they got 30%, and said "No matching traffic" until the first revision |
| Top talkers and customers | Listed, with `> 3 Gbps WITHIN 30%` and `--top 10` | All four queries of the history guide were refused at 0.5%. One must still choose a threshold. ASNs need a list of one's own, and were not tried |
| 03:00 last night | `query history --from 03:09`, and Prometheus at a past time, some minutes later | The scrape failed with "certificate signed by unknown authority": the guide lacked `ca_file` |
| Over 10 Gbit/s to any of 5,000 customers | One query, over prefixes from /18 to /26. It named "Acme, Inc.", and was `ok` in 70 of 70 epochs, at 0.111 to 0.124 | The README's and the guide's `WITHIN 10%` was refused. The offer of 15% worked |
| A Grafana panel | The dashboard's expressions for bytes ran on a real Prometheus | Grafana itself was not tried |

The faults of [the earlier trial](../sampled-input.md#the-problem) were tried again:

| then | now |
| --- | --- |
| Admitted at 10%, and always degraded; a 5 Gbit/s host fired a 10 Gbit/s alert at 1 in 8,192 | Refused, with offers. When the router changed to 1 in 8,192, standing queries said `degraded` and why, and 5 and 8 Gbit/s did not fire |
| A sampled switch degraded a query whose traffic it never saw | **Refused instead:** 1 Gbit/s to one address was offered an epsilon of 0.8. With a `device` filter it achieved 0.02 |
| A steady 8 Gbit/s read as 16 | It read 8.00, and never fired. **Without start times in the records it still read 16,** which is now closed |
| softflowd at 4,000 packets a second in 2,000 flows gave no data | It is in every revision with default settings, and read 3,760 to 4,200 |
| `status` said that all was well | It exits with 7, and names the queries; `devices --problems` gives each switch's reason |
| 0.1% loss voided ten epochs in twelve | A share was `ok` in 70 of 70 |
| IPFIX 315 beside flows was dropped silently | 8.19 Gbit/s was sent, and read |

Also seen, and not changed:

- An exporter that restarted on another source port left its switch `missing` for 12 epochs, so an attack that began then got its route after 71 s. The log blamed `trust_silence`.
- The offer that leaves switch 0 out is written `device IN (1-1048575)`, where `device != 0` would be plainer.
- A follow-up whose attack has ended is `degraded`, for too few samples, and makes `status` exit with 7 until it is cancelled.

## Again, with real exporters and the stricter rules

**At cd093040, all five jobs were done from the docs alone, and a real GoBGP peer received the route.** Grafana itself was still not tried. The deployment guide left an sFlow switch out of
every answer, and the softflowd example failed on a link with only short flows. Both said why, and both guides are mended.

This followed the changes that a sampled switch needs a certificate that allows it, and that an exporter's timeout must be stated or seen. The tester wrote none of the code, and opened it only to mend what follows, but had read the account above.
The set-up was [the rehearsal](../../docs/how-to/deploy.md) from the release archive, with TLS and without systemd, on four cores of a 32-core AMD EPYC VM at a load of about 13. Real UDP traffic on loopback went to three switches:
pmacct's sFlow at 1 in 16, softflowd's IPFIX, and tcpdump. Each had the docs' settings, and a capture filter that gave it its own sources. The softflowd flood was 13.44 Gbit/s in packets of 60,000 bytes,
and the sFlow flood 448 Mbit/s. Every figure is from one run.

| job | result |
| --- | --- |
| Who is attacked, how and where; drop it | The console listed both victims, at 13.4 Gbps and 448 Mbps, and one click gave each one's protocol, ports, source and switch. A rule at 200 Mbps had the route at the peer after 5.7 s for sFlow, and 18.7 s for IPFIX. The guide's rule at 10 Gbps fired for the next epoch. The sFlow victim's route was withdrawn 44 s after its flood ended, with a hold-down of 20 s |
| Top talkers, ASNs and customers | Listed, with `> 20 Mbps WITHIN 50%` and `--top 10`, and by a list of ASNs. The guide's 0.5% was refused beside samples, as it warns |
| 03:00 last night | `query history --from`, and the guide's four expressions on a real Prometheus, a minute later |
| Over 10 Gbit/s to any of 5,000 customers | One query, which named "Acme, Inc." at 13.9 Gbps. With pmacct at 1 in 1,024, `query explain` said that it still fitted |
| A Grafana panel | Each of the dashboard's expressions ran on Prometheus, and those for bytes returned data |

softflowd's `-v 5`, `-v 9` and `-v 10` each read 5.6 Mbps where tcpdump read 5.6, and learned the timeout from a long flow.

| where it stuck | what changed |
| --- | --- |
| The certificates of the deployment guide allow no sampling, so the sFlow switch was `missing`. The command in its message lacked the rate and two required arguments | The guide says so where certificates are issued. The message gives the rate that was seen, the whole command, and the restart |
| With only one-packet flows, softflowd's switch stayed at `exporter_timeout_unknown`. With `active_timeout_ms: 10000` it contributed | The example gives that setting |
| During the flood of 13.9 Gbps, `query watch` printed "0 keys" and "MISSING switches: 1" for 20 s, until the first revision. The 1 was an id, and read as a count | The line names the switch, and says that flow exports come in a revision. The guides say how long to watch |
| pmacct's traffic entered at "interface 1073741823", which is sFlow's value for no interface | It is 0, as the docs said |
| pmacct's switch was `missing` on an idle link | The guide says so |

Also seen, and not changed:

- `query watch --epochs N` ends before the revisions of its last epochs, so a short watch shows nothing of flow exports.
- The firing list showed the flood of 13.4 Gbps as 201 Mbps under the lower rule, half a minute after it fired, since that was its first epoch's figure. The guide now warns of this.
- The query for "over 10 Gbps" was told an envelope of 189 Mbps, so any flood that it finds is outside its promise. Its answers stayed `ok`.
- Healthy sampled switches and flow exporters are listed by `devices --problems`.
- `query explain` prints an envelope and a cost before it says that the query would be refused.

## The README and the tutorial, after the fixes

**At bda55a5a, the demo, the tutorial and `mvn verify` all worked as written, at the first try.** They ran in a fresh clone, with a Maven repository that already had the libraries,
on two cores (`taskset -c 22-23`) of a 32-core AMD EPYC VM. Every figure is from one run.

| step | time | the machine's load | result |
| --- | ---: | ---: | --- |
| `./highwater demo` | 15 s to build, 42 s to the console's link, 57 s to the first answer | 63 to 70 | All 74 answers were `ok`, from 16 of 16 switches, and were read within 389 ms. They showed the floods. Ctrl-C left nothing running |
| the tutorial, already built | 62 s, of which `lab up` took 30 | 69 to 72 | The killed coordinator was the leader, and the next answer had every switch. `explain` exited with 3, and gave an offer |
| `mvn verify` | 7 min 11 s | 72, falling to 17 | Of 1,355 tests none failed. The 24 that Maven calls skipped are those of known issues, which failed as expected |

The README said that `mvn verify` takes under 5 minutes, and now says about 7. `UnusualOrdersTest` alone took 107 s, and `LargeStateTest` 31 s. `mvn verify -Pslow` was not run.

The pages on the guarantees, the protocol, overload, security and recovery were read against the known issues, and their exceptions now link to the open bugs. Two sentences were out of date:
a live switch is `missing` when its clock is 255 ms off, and not 500, and up to three revisions are merged at a time, and not one. These exceptions belong to no open bug, and were left as they are:

- [Recovery's limits](../../docs/recovery.md#limits) include a machine that is rolled back with its memory, a proxy that forges crash records, a removed coordinator that still runs, and a forced start when most clocks have gone back.
- [A restarted switch](../../docs/security.md#revocations) knows of no revoked coordinator until an honest one has spoken, unless its configuration lists it.
- [The fifth promise](../../docs/guarantees.md#5-refused-not-quietly-degraded) excepts a sum that loses more samples than admission allowed for, which Q-9 does not describe, and retransmissions where the kernel does not report them.

## On the final code

At `45f08254`, in a fresh clone on two cores, `mvn verify` took 7 min 0 s at a load of about 80. Of 1,729 tests none failed, and Maven called 69 skipped, as it does those of known issues.
The demo and the tutorial passed as written in [the last check](promises-on-the-final-code.md). The deployment guide passed but for [PF-23](../bugs/PF-23-three-lines-for-a-wrong-address.md).
