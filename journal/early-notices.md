# Early notices

## The problem

A flood's alert waited for its epoch's close and answer: 2.4 to 9 s. A flood of ten times its threshold passes 1.1 T in 0.55 s. If it begins just under 0.55 s before a close, it needs that time twice, so all else must fit in 0.9 s.
Spread over 3,000 switches, it has T/2,700 at each, which no switch can tell from its ordinary keys.

## Options

Only the last was built. The others' figures are arithmetic, for traffic V of 1,000 T at 4,000 switches.

| design | reports an epoch, in calm | why not |
| --- | ---: | --- |
| flush the sums' own tables more often | all, many times | Each flush adds variance to every answer, and a light switch's flows wait in its cache |
| a fixed local threshold of 0.3 T/n | up to 13 million | It grows with the fleet |
| stream a sample fine enough to prove (T/1,000) | 1 million | Every switch sends a message in every interval: 8 CPU-s an epoch at 40 µs each |
| a coarse sample, then count suspects from when they are named | 16,000 | The 0.4 s of the round trip are lost from the count |
| **count finely at the switch, report coarsely, and ask for the rest** | 16,000 | chosen: the round trip overlaps the 0.55 s |

Its price is a table at each switch, of 200 to 2,120 counters for a query. Steps of T/16, the lead of 1 s and the table's size were chosen by judgement, and none was varied.

**One tilt for a query** makes the bound a plain sum, whatever mixture of sampling rates lies under it. On exact input a notice comes at about 1.17 T for ε = 0.1.
With the fewest samples that admission allows it comes later: at 1.67 T for ε = 0.25 and 1,000 samples to T, where the best tilt would give about 1.6 T. At ε = 0.5 and 200 samples it is 2.6 T, and the worst moment is then near 2 s.

**Totals, not increments.** A report can then go to any coordinator, any number of times. Nothing is resent after a failover, since a flood's next report makes up for it.

**A window's notice looks at the open epoch alone.** Adding earlier epochs would fire sooner on a slow flood, but would spend their answers' δ too.

**A rule turns notices on through the envelope.** An edit would have raised the query's version behind its owner's back.

## Results

`lab flood`, one run each, with three coordinators, on a machine with a load of 25 to 60. All processes shared two cores, or six for 3,000 switches. Each cell has the tries of 20 within 2 s, the median and the longest.
No notice was false. FastNetMon 1.2.4 had its default average of 5 s, and ran alone, on traffic from the same generator.

| input | detector | concentrated | spread |
| --- | --- | --- | --- |
| pcap, 3,000 switches | Highwater | 20; 0.72 s; 0.96 s | 20; 0.70 s; 1.20 s |
| `capture://`, 8 switches | Highwater | 20; 1.02 s; 1.35 s | 20; 0.94 s; 1.31 s |
| one card, through libpcap | FastNetMon | 20; 0.91 s; 1.33 s | on the same card: 20; 1.23 s; 1.62 s |
| sFlow at 1 in 4,096, 64 routers | Highwater | 20; 0.89 s; 1.61 s | 20; 0.95 s; 1.72 s |
| the same | FastNetMon | 20; 1.12 s; 1.36 s | 20; 0.98 s; 1.64 s |

So the two are about as fast. FastNetMon proves nothing, and has no close to wait out; with an average of 1 s, its median in an earlier run on 16 routers was 0.87 s. The lab's routers send a datagram for every seven samples, and the standard mix was not installed.

In the simulation, 3,000 switches sent 4.7 early messages each in an epoch, with a flood and three decoys in every epoch. Sixteen seeds with 55 faults gave 716 notices, all true.

**Beside the standard mix, a rule at first got no notices.** It took only room that was plentiful, which ends at three quarters of a budget, and the mix fills more. It now also takes what a new query could have. The price is that notices, which count against no quota, can take the last room from another owner.
`lab flood --input PCAP --switches 64 --background 50 --seed 21 --mix wide` then had 20 of 20 in time for each shape, with medians of 0.65 s and at most 1.22 s. That is one run on three cores, at a load of 51, beside 499 queries.
The traffic was the trial's own, which is far lighter than `wide`'s.

## What failed

- **Earlier runs missed.** On `capture://` one had 18 of 20 and a short one 5 of 8, all in their first two epochs. The first alert waited for its HTTP client to be made, which takes 0.3 s of a free core, and a notice in a query's first epoch waited for its first answer.
  Both were fixed, and the trial began an epoch later, all at once. So what each gained is not known. A first run on sFlow, with 16 routers, had 19 of 20.
- **3,000 sFlow routers on one port** overloaded the listener on six shared cores. Nearly every epoch was incomplete, and the run was stopped.
- **Two FastNetMons on eight cards took about 100 GB.** Its AF_PACKET capture maps a ring for each card and processor. Beside them Highwater was in time in 29 of 40. It now runs alone, through libpcap, within 4 GB.
- **Admission took 73,000 counters of early tables,** since it lets spare uplink stand in for counters. That is true only of counters that a switch can free. They now have a limit of their own.

## Not done

- With thresholds by label, tables and steps go by the least threshold. Large customers far below their own limits can crowd out a small one's flood.
- Nothing was measured under a profile's own traffic, or in a storm. Where a new query would be refused, as on a full `kestrel`, a rule gets no notices.

A second reader rederived the three kinds of credit, the two tail bounds and the union, and found the code to match them. It found no false notice. It did not read admission, streams, alerts or the sources' checks.

## The limits on reports, at `ef18d310`

A query's table takes 200 to 2,120 counters, and all such tables at most 24,000. In an epoch, a query has at most 1,000 notices, and a switch sends at most 256 reports, and 16 more for each T in its envelope.
A switch sends at most one such message in 50 ms, and the fleet 20,000 a second. Answers come first: a switch sends no early report while it has a backlog, or its home's link is full.
