# Sliding windows

**Outcome.** Each epoch of a window is merged into a *pane*, which the replicated log saves with that epoch's answer. Aggregators keep running totals over the panes as a cache.
[The manual](../docs/windows.md) has the rules and the proof. Two promises can still be broken: [W-1](bugs/W-1-window-waits-for-its-backlog.md) and [W-2](bugs/W-2-window-degraded-inside-its-envelope.md).

## The problem

An operator's trial missed a scan of up to 1,000 new targets an epoch, and saw six of the top 20 networks on sampled routers. Five seconds hold too few items, and too few samples.
The hard sentences of the contract are that what a revision 0 counts is in all later windows, and that losing a minority of coordinators, even in turn, makes no gap.

## Where the state lives

Only the last of these was built. The others were reasoned about.

| option | what we found |
| --- | --- |
| Keep a window's reports, and merge them all each epoch | Time and memory grow sixtyfold |
| Each aggregator keeps its own switches' bucket totals, as [merging ahead](merge-ahead.md) suggested | Buckets find candidates, but counting them needs the old rows. A lost aggregator takes its share along |
| Reducers keep partitions, and copy them to peers | An answer may be published only once a majority has its pane. It needs repair after each loss, a rule for which of two merges' panes won, and a disk for a restart of all. That is a second replicated log |
| **Panes in the log, with their answers** | The answer that wins brings its pane, atomically. Catching up, empty disks and restarts need no new code. But all panes pass through the leader, so they must be small |

## Keeping panes small

Figures are from the real meters, admission and `LocalMerge` on one thread, with new traffic in every epoch of `wide`, seed 5. The machine was heavily loaded.

| | panes an epoch | memory, once full | reserved |
| --- | ---: | ---: | ---: |
| the 50 queries of `lab bench --windows 50` | 0.26 MB | 65 MB | 630 MB, with a margin of two that has since gone |
| "src_ip/16 over 0.1% for 5 minutes, within 20%", one of those | 32 kB, 1,355 keys | 16 MB | 50 MB, likewise |
| "over 2,000 destinations in a minute, within 25%", unfiltered | 6.3 MB, 56,000 keys | 510 MB | 1,410 MB: **refused** |

- **A floor.** Keys below it are dropped, and it is declared as slack. A sum pays a fifth of its error for that, so its switches count a quarter more finely. No other split was tried.
- **A fixed floor for distinct counts.** A floor in proportion to the sample fails after an edit that loosens epsilon: the sample shrinks, the old floors do not, and the contract allows no restart. So floors add up to 120 coupons whatever the query.
- **No lossy filter.** Dropping a coupon can there raise a count as well as lower it, so floors would cost twice.
- **Thinning.** A key keeps its lowest 2,600 or so coupons at 25%. Without it, one flooded key could fill a pane, and the only remedy would be to thin every key.
- **A table of our own for coupons.** With fastutil's map a coupon was charged 24 bytes, and the last row's pane was cut down at 64 MB, and `degraded` at 0.28. At 10 bytes it takes 45 MB, and is `ok` at 0.20.

The last row is a miss. It runs when it is forced in, with 1.1 s of merging, of which half is on one thread. But at its envelope of twice the traffic it needs about 90 MB a pane, and one entry of the log allows 80.
So an unfiltered scan query of that fineness fits up to about 10 million pairs an epoch; `wide` has 16 million. It gets an offer of a higher threshold. `kestrel` would need the third option above.

## The hash secret

Pairs were hashed afresh in every epoch, so the same pair would have counted twelve times in a minute.

| option | what we found |
| --- | --- |
| The day's secret | One `degraded` window a day, and one a minute after a cluster's start |
| Report under two secrets for a window around each change | Twice the uplink, which would have to be reserved all the time |
| **A secret that lasts until it is exposed** | Free. An attacker who reads answers has longer to learn it, and an exposure degrades one window |

Labels needed the same care. Switches hashed a label's number, which a new version of its list changes. For windows they hash its text, and panes hold keys as text.

## Wrong guesses

- Admission left room for two lost datagrams of samples in every epoch. Over 60 epochs that was 44% of "200 Mbps for 5 minutes", which it refused. It is now two for the window.
- We expected the curve of keys to underestimate panes, and doubled its estimate. It was already too high for every query that we looked at.
- We took ordered publication to be free. See W-1.

## A second reading

A second reader followed the floors, thinning, the junction, restarts, revisions of earlier panes and the log's check, and found them sound. It did not read admission's prices or the switch's hashing. It found two things:

- **A wrong answer.** After an edit from exact to short coupons, several coupons of one pane could become one, and overflow the 8-bit count of the table above. A pane now counts each once (`RunningTotalsTest`).
- **An assumption.** With a lasting secret, the planned level is not proven independent of the hashes, since envelopes grow with sampled traffic. The manual now states it.

## Checks

| run | result |
| --- | --- |
| sFlow at 1 in 1,024 on real processes, "over 200 Mbps for 5 minutes, within 15%", 65 epochs, with keys of 169 and 231 Mbps beside one of 7 Gbps | All `ok`, at an epsilon of 0.099 to 0.114. The full windows listed 231 and not 169 |
| `lab sim --scenario WINDOWS`, 130 seeds, and 70 of outages only | No wrong answer, and no report lost from a window. Late answers as in W-1 |
| `lab chaos --windows --isolate --seed 3801`, with eight kinds of fault, among them a minute without a majority | Every promise held, in 681 answers and revisions |
| Eight of the scan query on 12 live `kestrel` switches, for 20 epochs, with an edit and the leader killed | Their memory rose to 95 MB as the windows filled, and then stayed at 89 to 94. On three cores for everything, the first epoch came from the last resort, and was revised |

## Beside the standard mix

`lab bench --profile kestrel --seed 61901 --coordinators 5 --recorded --windows N --oracle-seconds 0 --warm-up 4 --epochs 6`, on a quiet machine of 32 cores, at `18b5f335` and its parent. **There was only one run of each.**

| N | admitted | `ok` | wait: median, longest | coordinators' CPU an epoch | upstream |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 495 of 500 | 100% | 368, 633 ms | 25.3 s | 545 MB |
| 50 | 537 of 550 | 100% | 330, 378 ms | 26.0 s | 553 MB |

The difference in waits is noise: switches were later in the first run. Only 42 of the 50 were admitted. The mix itself does not quite fit, and in a replay of admission alone the busiest switches' counters ran out, with 3% of the memory for windows used.
Ten epochs fill no window. A recording also repeats two epochs, so it has fewer new keys than live traffic, and its windows cannot be held to exact counts.

The same again at `b3b961e4`, with `--warm-up 60 --epochs 10` so that the windows were full, against `--warm-up 8 --epochs 8` without them. **Again one run of each.**

| N | admitted | `ok` | wait: median, longest | coordinators' CPU an epoch | the largest process |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 495 of 500 | 100% | 259, 293 ms | 24.9 s | 5.81 GiB |
| 50 | 526 of 550 | 100% | 271, 315 ms | 25.2 s | 5.83 GiB |

The wait rose by 5% and the CPU by 1%. But the run with windows had longer to warm up: in the same epochs, 8 to 15, its last answer was read after a median of 353 ms against 284, which is 24% more. Its host was busier, with 150 s of waiting for processors against 5.
The windows' own memory rose evenly to 19 MB, and stayed there for the last three readings, 20 s apart. Only 31 more queries were admitted with the 50 than without, so the target is not shown for all 50.

## Each sentence of the contract

A script with its own exact counts tried windows, limits, thresholds by label, negation, AS numbers, notices and edits together, on three coordinators and four switches. Two switches were paused and a coordinator killed.
The answers and revisions of 19 queries, through eight edits and a new version of their list, and 536 notices, were all right. So were the replies to some 35 bad requests.
