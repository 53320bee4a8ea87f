# What the final check found, traced and mended

[The first independent check](final-check.md#earlier-rounds) failed all eight runs. Each failure was traced from its record, or from a rerun of
its seed with one line printed at each seal. All runs here were on 10 cores of a 32-core AMD EPYC VM shared with other work,
while other parts of the system were changing too. They were made by the author of the fixes, so they are no independent check.

## 1. A busy switch missed a storm's epochs

`lab chaos --isolate --seed 107 --workload wide,switches=25,load=0.25 --faults 6`, and seed 105 on `demo,switches=25,load=0.5`:

| the busiest switch | before (1aeadbe) | after (0405adc, before its merge with other work) |
| --- | --- | --- |
| reports in a storm's first epoch, of 1,060 kB | 1,318 to 1,497 kB | 1,144 to 1,251 kB |
| waiting after that seal, on `demo` | 342 and 441 kB | 130 and 125 kB |
| the two runs | both failed | both passed |

In the second `wide` run the paused third did not include the storm's busy switch, so it was the easier one. Later runs found bug 1e.

| | cause | fix |
| --- | --- | --- |
| a | The plan allowed 276 kB to be waiting at the close, and 120 kB of sums on top. A full uplink carried that into every later epoch | Pairs aim at 50 kB |
| b | One probability was halved for each 20 kB, among dozens that had tripled | `PairThrottle` halves as many as it takes for the present *rate* to fit |
| c | A switch that was catching up saw no backlog, as only timely frames were counted | Late frames count |
| d | An epoch past its deadline went behind timely frames, which in a storm never end. It was dropped with the full buffer | Beyond the envelope, late epochs get 70% of the uplink |
| e | A full buffer dropped its oldest epoch, though most of that was acknowledged and only 192 kB were not | Acknowledged frames go first |
| f | Found in the first version of d: a lagging switch took the whole network's epoch for its first second, and saw a storm | The network's pace goes by the clock |

Halving many at once [had been tried](fault-tests.md#open-failures), and had not helped. Probably a was why.

Two other triggers for d were reasoned about and dropped. "The switch is already overloaded" misses one at 90%, which
cannot catch up either. "Its traffic has more than doubled" fires when a storm *ends*, and the usual busy switch is busy again.

**Limit.** Inside the envelope nothing may be degraded. A switch whose uplink is 90% used there needs nine seconds for each second that it was away.

## 2. Two of five down

| | cause | fix |
| --- | --- | --- |
| a | A home that was itself a merger left two copies. With both gone, acknowledged frames were lost: seed 106 lacked exactly those homes' switches | It also sends to the third in line: 2 peers for each shard, not 1.6 |
| b | A switch whose home *and* standby failed redialled the home, counted that dial as a standby, and sought no third for over 2 s | It counts as a failure. A new home must answer in 500 ms, and gets no frames before |
| c | In seed 105, a coordinator with a third of the switches beat one with nearly all. Their cutoffs were 150 ms apart | Heartbeats say what each holds, and the poorer waits until 2.6 s |

The simulation had excused two failures of five. It no longer does. With a mended, that showed b in 7 of 3,000 seeds (922, 1075, 1178, …), and
in none of 4,000 afterwards.

## 3. Not `ok`

None of the 30 epochs was caused by the reports' way. Apart from blind admission, there are three kinds: a small filtered sum outgrew an
envelope that was estimated from a sample; a share lost a third of the switches after credit had been spent against their traffic; and the
first epoch after a storm, which is planned by the storm's last. The contract allows the first two, and `lab check` does not.

## 4. Reports that were scattered, or came after an outage

**Seed 6857.** Between them the coordinators still held every report, but no one of them did. A shard's first merger now asks its peers
for the rest. The alternative, that switches keep settled epochs, would cost every switch memory all the time (reasoned).

**A minute without a majority.** We had blamed the ration of a fifth of the workers. By reading, it was rather that revisions started only on a 100 ms tick,
half a pool at a time: about 14 a second on 4 cores, where 260 were due. Newest went first, so the oldest starved. Now one starts
as soon as another ends, longest waiting first. Also, credit that a switch could not use at once was thrown away; it is kept, and there is 8 MB a second, not 3.
The epochs stay open while reports come.

`lab chaos --isolate --seed 11 --workload wide,switches=200,load=0.1 --switches-per-process 100 --kinds no-majority-minute --faults 1`:
revision 0 had at least 89.5% of the switches, and the last revision 98.5%. Only the three busiest were missing, from the six oldest epochs, which their buffers could not hold.
[On separate machines](faults-on-separate-machines.md#open), with ten times the records, up to 60% had been missing; a later run there lacked only the two busy switches.

## 5. Waits of 1.2 s on a healthy network

The guess was that the pacer should shape its sending. It should not: under a sliding window, sending each byte as early as allowed is already
the quickest way to finish. What can be gained is to keep other bytes out of the window.

One such case was found. Late frames rested until the close *by the clock*, but the seal is made some 20 to 150 ms later. In between they could take the whole
window, and the seal then waited for it to slide. A traced switch with late frames sealed at 128 and 156 ms and was done at 1,227 and 1,134 ms. They now rest until the seal.
Whether this caused the five slow epochs of the long `wide` run is not known; its records do not say.

Without a backlog the close is quick. In the chaos runs a switch with 640 to 920 kB an epoch, of which 80 to 90 kB at the seal, had sent it all 68 to 182 ms after the close. One
with 135 to 145 kB at the seal and 780 kB in all took up to 376 ms.

## 6. Overload, again

[The earlier dampers](overload-feeds-itself.md) left these loops, found by reading and in runs with 4,000 and 20,000 switches:

| loop | now |
| --- | --- |
| Heartbeats and ticks queued behind switches' frames, so a slow coordinator looked dead | Switches' messages have a queue of their own, taken in slices |
| It then took its own delay for its switches' silence, and sent them away | It measures the delay and allows for it |
| Switches moved to a standby that was just as busy | Not to one that says it is strained, unless the home is gone |
| Any 1.5 s without a home made a switch resend everything | Only if the majority was lost |
| Each move from a silent home cost a handshake | Only with over 30 kB in flight; for less, the pacer keeps room |
| Second and third mergers repeated every slow merge | Not while their own are unfinished, or the epoch is overdue |
| A peer that was only slow was replaced, and everything repeated to its stand-in | After a missed deadline, peers get three times as long |

To provoke it on one machine, `lab bench --workload wide,seed=5,switches=2000,load=0.02 --switches-per-process 500 --queries 200 --no-churn` had its three
coordinators, which need about 2 cores, confined with `taskset` for 40 s. One run each:

| confined to | code | failovers | frames resent | MB received | longest wait | contributing |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 1 core, 15 s after warm-up | b1d2af4, before | 10,702 | 156,318 | 485 | 38.4 s | 91.8% |
| the same | 3a07768, the first four and part of the sixth | 4,557 | 55,730 | 300 | 31.7 s | 77.7% |
| 2 cores shared with 2 busy loops, heap touched in advance | b1d2af4 | 0 | 0 | 236 | 1.1 s | 100% |
| the same | all but the last | 3 | 0 | 210 | 1.6 s | 100% |
| 1 core, heap touched in advance | b1d2af4 | 5,940 | 87,184 | 394 | 20.7 s | 93.5% |
| the same | c425cea, all | 2,164 | 5,230 | 227 | 25.4 s | 92.1% |

The second run showed a mistake of ours: a strained coordinator gave no credit at all, so overdue epochs were published empty. It now gives an eighth, and a poor
overdue answer waits while its backlog is still coming. On one core the log also lost its leader again and again; its timeouts do not adapt.

A run that is not in the table was spoilt by collections of 4 to 6 s, probably from touching new heap; hence the touching in advance.

So an overload now causes almost no traffic of its own (an undisturbed run receives 210 to 236 MB). **But the waits are no better**: on half of the processor that they
need, old and new both miss six deadlines or more, and both recover within two epochs of getting it back. 20,000 switches were not tried on this code.

## Afterwards

`lab sim --seeds 1-10000` at c425cea: no failure in 29,784 faults. Seed 6857 is among them, but every change alters the runs, and no test was made that fails
without the asking for scattered reports.

Three of the final check's seeds, with its 12 faults each, at about c578f63. Two ran at a time, at load averages of 47 to 55, and only 2 epochs of each were
held to the exact oracle (`--oracle-epochs 2`):

| seed | deadline, contributors, two down, late reports | longest wait | epochs not `ok` |
| --- | --- | ---: | --- |
| 104 | held | 2,544 ms | 1: a third of the switches missing |
| 106 | held | 1,663 ms | none |
| 107 | held | 2,368 ms | 3: one after a storm, two beyond their envelope |

Then, at 906bbbc and with 8 faults each, seed 108 passed, and **seed 105 found a bug in the last remedy of section 6**. A coordinator that came back from a cut
had an old log, and took that for a missed deadline. It said that it was strained, so when another was paused 4 s later, two switches waited too long to move
and missed revision 0. Now a peer must see the same, and the node must have been serving since the close. With that fix (7e32d04) the same run passed, at a load average of 20.

**Seed 15221** was the one failure of `lab sim --seeds 10001-20000` at that fix. After four overlapping faults, an answer took 7.9 s and a query's first answer was empty. Two
coordinators had a majority in the log for 8 s before they had one for reports, because one of them did not dial the other again. It seems to have been waiting out the 10 s that `Peer` allows
a dial that has not opened. It now redials after 2.5 s when that peer is being heard, and the seed passes.

Earlier, seeds 104 and 106 were run together with a benchmark on the same 10 cores, at load averages of 130 to 150. Both missed many deadlines, by up to 4.5 s or more,
and 104 also contributors and revisions. A starved machine still breaks those promises.
