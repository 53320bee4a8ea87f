# Overload costs contributors, not the deadline

## The problem

On [`kestrel`](../docs/performance/kestrel.md), losing the leader in a threefold storm left survivors taking each other for dead, 11 to 41% of
switches contributing, and answers up to 29 s late. [Earlier dampers](storms-and-double-failures.md#6-overload-again) had cut the extra traffic, but not the waits.

By reading, there were three causes. Frames went into a peer's socket as they came, without limit, so heartbeats waited behind them. They went
in the order of arrival, so a link that was a little short delivered parts of all switches, and spare copies as eagerly as needed ones. And the cutoffs were
fixed, whatever a merge took. [The design](../docs/protocol.md#overload) now puts the queue at the sender, where it can be ordered.

## On one machine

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

## On separate machines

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

## What failed, and wrong guesses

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

## Other faults

`lab sim --seeds 1-1000` passes. `lab chaos --isolate --coordinators 5 --seed 7 --faults 9`, with `--kinds kill-leader,pause-leader,kill-two,cut-leader,slow-link,loss,flapping,empty-disk,pause-third`,
on 4 cores, held the deadline (2,366 ms at the longest) but **broke `CONTRIBUTORS` once**. A coordinator flapped in a storm and was cut off just before a close, and one switch of 25 came only in a revision. The cause was not found. The earlier code passed one run of the same command, so this may be a regression.

## What the remedies broke

[The campaign](final-check.md#earlier-rounds) and [separate machines](faults-on-separate-machines.md) then found healthy switches missing from first answers, with no overload at all.
Each remedy had taken something else for one.

| what | taken for | mend |
| --- | --- | --- |
| a coordinator's own pause | crowded links, for 10 s | a stall resets how long frames have waited |
| an election | a slow commit, to be expected again | `Haste` ignores one slow commit, and counts a second in a row |
| a link that got 200 ms longer | a queue, for good | a message that has the link to itself measures the round trip afresh |

The last took three tries in `FullLinksTest`. Believing every lone message let 95% of the switches through a link that has room for all, as it also queues behind other links' bytes.
So it is believed only while the link is not congested. On a round trip of 320 ms spare copies still lag, though first answers are whole. Letting the window grow to two and a half round trips
cured that, but halved what got through the narrowest link, and was dropped.

That failure of seed 7 may have been an older rule, which let an idle coordinator overtake a peer that was merging more switches. That is mended too. But its record shows the switch
arriving after 2.3 s, so more likely a storm's full uplink had simply lost a second to the failover.

## Not shown, and not done

- **Rations** were given in these runs, but saved almost nothing: at so few records, most bytes are sums, and only distinct counts are thinned. Only unit tests show them working.
- Spare copies are still sent, only later. Fetching them on failure would halve the bytes, but a failure at the close would then cost a whole epoch's transfer (reasoned).
- A frame is now parsed once at its home, and copied once less for each peer. The gain was not measured.
- While links are crowded, a coordinator that really dies is noticed after 2.25 s, and its spare copies may be missing. That epoch would be poor (reasoned).

## Disks

Ratis purges by entries only. It now purges what every node has, and `Kept` bounds what a dead node holds up: 2,048 entries or 128 MB. `RecoveryIT` writes 250 MB past
a dead node and finds under 200. While the leader's store is over `retention_megabytes`, by default half of its disk, its ticks carry a shorter retention, so all
replicas drop the same epochs. That is tested on the ledger only. The run with 20,000 switches that filled the disks was not repeated.
