# Overload in the relay design: three rounds of remedies (replaced)

**Outcome.** Failovers, resends and revisions each fed the overload that had caused them. Three rounds of remedies stopped the extra traffic, but left nine states of overload, and storms still missed the deadline.
That is why the relay was replaced by [store, then ask](store-then-ask.md). The lesson remains: a rule that is right for one switch can be wrong when 4,000 follow it at once.

The parts, in the order of the work:

1. [An overload that fed itself](#an-overload-that-fed-itself)
2. [What the final check found, traced and fixed](#what-the-final-check-found-traced-and-fixed)
3. [Overload costs contributors, not the deadline](#overload-costs-contributors-not-the-deadline)

## An overload that fed itself

### The problem

The first run of `kestrel` (4,000 switch processes on 63 machines, 5 coordinators, 40 ms between two sites) never
settled. The fleet sent 2.7 GB an epoch where 0.26 GB was due, 74% of switches contributed, and the wait was 2.8 s
at the median. The switches' counters said why: 183,681 failovers and 4.2 million resent frames in three minutes,
with nothing having failed. No answer was wrong. Neither the simulation nor the runs on one machine had shown it.

### The loop

1. Young JVMs are slow, so some switches were late, and acknowledgements were too.
2. A switch that waited 1.3 s moved to its standby, hung up, and resent.
3. The new handshake ran interpreted, on the thread that measures. That made it later still.
4. A switch without a home for 1.5 s distrusted all acknowledgements, and resent up to 2 MB. So did one that was missing
   from an answer. All uplinks together can send 1 GB a second, which the coordinators' links could not take.

Each rule was right for one switch and one failure. None asked whether everybody else was doing the same.

### What changed

- **Allowances for late reports.** Frames past their deadline are sent only against allowance, of which a coordinator
  grants 3 MB a second, and none while its links to its peers are backed up. Timely frames never wait for it.
- **Failovers are damped.** Three in quick succession are allowed, and then one every 5 s.
- A switch hangs up only on a home that has fallen silent, and keeps a spare connection for 30 s.
- Coordinators use native TLS. A quarter of their samples had been in the JDK's GHASH, running as plain Java.

These went in together, so we cannot say which mattered most. The next run, on the same machines, had no failover in
the 20 s that we sampled, 100% contributing, 0.26 GB an epoch, and a median wait of 483 ms.

### Wrong guess

That the pacer was storm control enough. It protects a switch's link, and nothing protects the coordinators from 4,000
links that are each within budget.

### Two more loops

**Revisions.** With nearly the whole mix admitted before the traffic began, the cold switches were late, each late
switch called for a revision, and each revision merged a whole shard again. Single merges took up to 22 s, the
coordinators had 4 to 26% idle time, and so the next epoch was late too. Revisions now get a fifth of the workers' time.

**Tuning.** Coordinators tuned only the current epoch. A switch that fell an epoch behind got none, so it counted every
record and reported finely, and fell further behind. Now it is tuned for the epoch that it is in. This was found by reading,
after `wide` collapsed on one machine. It did not cure that by itself: a quarter of the switches' time there was then
in TLS handshakes, so packed switches now use native TLS too.

**Left open then.** At a headroom of 1, with "over 2,000 destinations" admitted (660 MB an epoch), the same five coordinators did
not settle within the 90 s that we watched: half of the answers took over a second, 2% over 3 s, and 9% were degraded. One
coordinator's process ended, probably out of memory; its log was lost. Coordinators now hold fewer frames, and build no new tables
while older epochs are open. That load has since [been merged](relay-merge.md#merging-through-a-sketch).

## What the final check found, traced and fixed

[The first independent check](runs/fault-check-before-the-rewrite.md#earlier-rounds) failed all eight runs. Each failure was traced from its record, or from a rerun of
its seed with one line printed at each seal. All runs here were on 10 cores of a 32-core AMD EPYC VM shared with other work,
while other parts of the system were changing too. They were made by the author of the fixes, so they are no independent check.

### 1. A busy switch missed a storm's epochs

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

Halving many at once [had been tried](runs/first-fault-campaign.md#open-failures), and had not helped. Probably a was why.

Two other triggers for d were reasoned about and dropped. "The switch is already overloaded" misses one at 90%, which
cannot catch up either. "Its traffic has more than doubled" fires when a storm *ends*, and the usual busy switch is busy again.

**Limit.** Inside the envelope nothing may be degraded. A switch whose uplink is 90% used there needs nine seconds for each second that it was away.

### 2. Two of five down

| | cause | fix |
| --- | --- | --- |
| a | A home that was itself a merger left two copies. With both gone, acknowledged frames were lost: seed 106 lacked exactly those homes' switches | It also sends to the third in line: 2 peers for each shard, not 1.6 |
| b | A switch whose home *and* standby failed redialled the home, counted that dial as a standby, and sought no third for over 2 s | It counts as a failure. A new home must answer in 500 ms, and gets no frames before |
| c | In seed 105, a coordinator with a third of the switches beat one with nearly all. Their cutoffs were 150 ms apart | Heartbeats say what each holds, and the poorer waits until 2.6 s |

The simulation had excused two failures of five. It no longer does. With a fixed, that showed b in 7 of 3,000 seeds (922, 1075, 1178, …), and
in none of 4,000 afterwards.

### 3. Not `ok`

None of the 30 epochs was caused by the reports' way. Apart from blind admission, there are three kinds: a small filtered sum outgrew an
envelope that was estimated from a sample; a share lost a third of the switches after allowance had been spent against their traffic; and the
first epoch after a storm, which is planned by the storm's last. The contract allows the first two, and `lab check` does not.

### 4. Reports that were scattered, or came after an outage

**Seed 6857.** Between them the coordinators still held every report, but no one of them did. A shard's first merger now asks its peers
for the rest. The alternative, that switches keep settled epochs, would cost every switch memory all the time (reasoned).

**A minute without a majority.** We had blamed the ration of a fifth of the workers. By reading, it was rather that revisions started only on a 100 ms tick,
half a pool at a time: about 14 a second on 4 cores, where 260 were due. Newest went first, so the oldest starved. Now one starts
as soon as another ends, longest waiting first. Also, allowance that a switch could not use at once was thrown away; it is kept, and there is 8 MB a second, not 3.
The epochs stay open while reports come.

`lab chaos --isolate --seed 11 --workload wide,switches=200,load=0.1 --switches-per-process 100 --kinds no-majority-minute --faults 1`:
revision 0 had at least 89.5% of the switches, and the last revision 98.5%. Only the three busiest were missing, from the six oldest epochs, which their buffers could not hold.
[On separate machines](runs/faults-on-separate-machines.md#open), with ten times the records, up to 60% had been missing; a later run there lacked only the two busy switches.

### 5. Waits of 1.2 s on a healthy network

The guess was that the pacer should shape its sending. It should not: under a sliding window, sending each byte as early as allowed is already
the quickest way to finish. What can be gained is to keep other bytes out of the window.

One such case was found. Late frames rested until the close *by the clock*, but the seal is made some 20 to 150 ms later. In between they could take the whole
window, and the seal then waited for it to slide. A traced switch with late frames sealed at 128 and 156 ms and was done at 1,227 and 1,134 ms. They now rest until the seal.
Whether this caused the five slow epochs of the long `wide` run is not known; its records do not say.

Without a backlog the close is quick. In the chaos runs a switch with 640 to 920 kB an epoch, of which 80 to 90 kB at the seal, had sent it all 68 to 182 ms after the close. One
with 135 to 145 kB at the seal and 780 kB in all took up to 376 ms.

### 6. Overload, again

[The earlier dampers](#overload-in-the-relay-design-three-rounds-of-remedies-replaced) left these loops, found by reading and in runs with 4,000 and 20,000 switches:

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

The second run showed a mistake of ours: a strained coordinator gave no allowance at all, so overdue epochs were published empty. It now gives an eighth, and a poor
overdue answer waits while its backlog is still coming. On one core the log also lost its leader again and again; its timeouts do not adapt.

A run that is not in the table was spoilt by collections of 4 to 6 s, probably from touching new heap; hence the touching in advance.

So an overload now causes almost no traffic of its own (an undisturbed run receives 210 to 236 MB). **But the waits are no better**: on half of the processor that they
need, old and new both miss six deadlines or more, and both recover within two epochs of getting it back. 20,000 switches were not tried on this code.

### Afterwards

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

## Overload costs contributors, not the deadline

### The problem

On [`kestrel`](runs/kestrel.md), losing the leader in a threefold storm left survivors taking each other for dead, 11 to 41% of
switches contributing, and answers up to 29 s late. [Earlier dampers](#6-overload-again) had cut the extra traffic, but not the waits.

By reading, there were three causes. Frames went into a peer's socket as they came, without limit, so heartbeats waited behind them. They went
in the order of arrival, so a link that was a little short delivered parts of all switches, and spare copies as eagerly as needed ones. And the cutoffs were
fixed, whatever a merge took. The design now puts the queue at the sender, where it can be ordered.

### On one machine

`lab/overload`: 200 `kestrel` switches at 4% of their rate, the standard mix at a headroom of 1, five coordinators, the leader lost 2.3 s into the storm. It ran on 8 cores of a
32-core AMD EPYC VM shared with other work, with no added delay. One run each, over 10 or 11 epochs of storm. "Before" is 5bb4994 or near it, and other parts changed meanwhile.

| short of | code | switches contributing | longest wait | epochs late | failovers |
| --- | --- | ---: | ---: | ---: | ---: |
| 50 Mbit/s outward (an earlier form of the script) | before | 12 to 66%, and 96% in the first | 3,874 ms | 8 of 10 | 3,855 |
| | window, order and `Haste` | 100% | 2,424 ms | none | 104 |
| 40 Mbit/s both ways, with drops | those, rations and patience | 34 to 61% | 4,111 ms | 5 of 10 | 212 |
| | and links silent from 1.8 s until the answers | 31 to 52% | 2,585 ms | none | 336 |
| | a quarter of the window from 2 s, not silence; on 3 cores beside a build. Taken back | 21 to 45% | 4,697 ms | 7 of 11 | 316 |
| | **e8669c8, as it stands:** silent from 2 s | 29 to 65% | **4,378 ms** | 2 of 11, and the one before the storm | 278 |
| one core for all five | window, order and `Haste`, three runs | 5 to 93% | 12.5 to 18.6 s | 7 to 11 of 11 | 1,041 to 2,094 |
| | d07b827: and `Loyalty`, rations, no revisions while overloaded | 95 to 100% | 10,690 ms, then 5,924, then at most 3,514 | 7 of 11 | 246 |

**On links that drop, the deadline is still missed now and then.** Silence from 1.8 s missed none in its one run. It was moved to 2 s to keep more switches. Moving it back was tried: `FullLinksTest` then gets 25% of the switches through where it asks for 28%, so it stayed.

**A fifth of a core each still misses the deadline.** That run had 7 terms, where the three before had 9, 22 and 17. On two cores for all five, the longest wait was 1,919 ms.

### On separate machines

2,000 `kestrel` switches at 8% of their rate, packed on six 8-core VMs; five coordinators of 3 cores; two sites 40 ms apart; a headroom of 1. Processors alone would not have been short, so
each coordinator's link was capped at 300 Mbit/s each way, which drops packets. A steady epoch was 133 MB upstream, and a storm's about 275. The leader's VM was destroyed 2.3 s into the storm.
The network was an overlay whose tunnels use the same cores, and such VMs differ in speed by up to a factor of 2. One run each, counted after a minute:

| | before | window, order and `Haste` (capped and destroyed 7 s in) | d07b827 |
| --- | ---: | ---: | ---: |
| longest wait | 24 s, by the coordinators' metrics | not obtained | **3,575 ms** in the storm's first epoch; then at most 2,647 |
| switches contributing | not obtained | not obtained | 52 to 73% |
| answers `ok` | not obtained | not obtained | 77 to 97% |
| peers given up, by each survivor | 40 to 53 | 21 to 25 | 1 to 4 |
| the log's term | 18 | 20 | 4 |
| failovers; frames resent | 25,682; 279,490 | 13,209; 146,473 | 1,420; 101,561 |
| coordinators' VMs as their hosts measured them: CPU; memory | 77 to 84%; 63% | 76 to 92%; 60% | 63 to 87%; 61% |

The first two benchmarks had not finished when their machines were given up. In the third, no answer was missing, and none of 21,977 failed the checks of form and planted keys; none was checked whole.
Its first epoch was late, probably because a coordinator only knows that its links are crowded after they have been for 1.6 s. **`kestrel` itself was not run again here**.

### What failed, and wrong guesses

**That a window was enough.** It was on a link that queues. The separate machines' links dropped 4% of the bytes between peers, probably mostly when hundreds of switches sent at once.
TCP then falls silent for as long as a dead peer is given, on the log's connections too. Hence the patience, `Loyalty` and the hush. The script now drops packets as well.

**That links would share fairly.** A switch counts only when every merger has it, so the slowest link decides. `FullLinksTest`, with room for 140 switches of 200:

| | whole switches in later epochs |
| --- | ---: |
| a window for each link | 46 |
| narrow windows put up with more delay, as in Swift | 81 to 111 |
| and windows grow gently near the limit | 58 to 79 |
| a link that is ahead uses half of its window | 105 to 118 |
| a quarter, and sends no spare copies meanwhile | 105 to 119; with the hush, as few as 96 |
| **a third,** with the hush | 109 to 119 |

An acknowledgement returns through the peer's own queue, so delay says little about one link. Backlogs can be compared directly.

### Other faults

`lab sim --seeds 1-1000` passes. `lab chaos --isolate --coordinators 5 --seed 7 --faults 9`, with `--kinds kill-leader,pause-leader,kill-two,cut-leader,slow-link,loss,flapping,empty-disk,pause-third`,
on 4 cores, held the deadline (2,366 ms at the longest) but **broke `CONTRIBUTORS` once**. A coordinator flapped in a storm and was cut off just before a close, and one switch of 25 came only in a revision. The cause was not found. The earlier code passed one run of the same command, so this may be a regression.

### What the remedies broke

[The campaign](runs/fault-check-before-the-rewrite.md#earlier-rounds) and [separate machines](runs/faults-on-separate-machines.md) then found healthy switches missing from first answers, with no overload at all.
Each remedy had taken something else for one.

| what | taken for | fix |
| --- | --- | --- |
| a coordinator's own pause | crowded links, for 10 s | a stall resets how long frames have waited |
| an election | a slow commit, to be expected again | `Haste` ignores one slow commit, and counts a second in a row |
| a link that got 200 ms longer | a queue, for good | a message that has the link to itself measures the round trip afresh |

The last took three tries in `FullLinksTest`. Believing every lone message let 95% of the switches through a link that has room for all, as it also queues behind other links' bytes.
So it is believed only while the link is not congested. On a round trip of 320 ms spare copies still lag, though first answers are whole. Letting the window grow to two and a half round trips
cured that, but halved what got through the narrowest link, and was dropped.

That failure of seed 7 may have been an older rule, which let an idle coordinator overtake a peer that was merging more switches. That is fixed too. But its record shows the switch
arriving after 2.3 s, so more likely a storm's full uplink had simply lost a second to the failover.

### Not shown, and not done

- **Rations** were given in these runs, but saved almost nothing: at so few records, most bytes are sums, and only distinct counts are thinned. Only unit tests show them working.
- Spare copies are still sent, only later. Fetching them on failure would halve the bytes, but a failure at the close would then cost a whole epoch's transfer (reasoned).
- A frame is now parsed once at its home, and copied once less for each peer. The gain was not measured.
- While links are crowded, a coordinator that really dies is noticed after 2.25 s, and its spare copies may be missing. That epoch would be poor (reasoned).

### Disks

Ratis purges by entries only. It now purges what every node has, and `Kept` bounds what a dead node holds up: 2,048 entries or 128 MB. `RecoveryIT` writes 250 MB past
a dead node and finds under 200. While the leader's store is over `retention_megabytes`, by default half of its disk, its ticks carry a shorter retention, so all
replicas drop the same epochs. That is tested on the state machine only. The run with 20,000 switches that filled the disks was not repeated.
