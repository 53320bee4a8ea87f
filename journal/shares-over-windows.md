# Shares of samples over a window

**Outcome.** On `sampled`, 309 of the mix's 420 sums are admitted together over 5 minutes, and 307 are `ok` once their windows are full. The other two break the fifth promise. Before, 115 were, each assessed alone. [A later change](bugs/K-3038-a-share-was-admitted-on-a-high-estimate.md) admits 280, and corrects the cause given below for those two.

## The problem

A share's threshold grows as its window fills, and admission held it to its first epoch. So a window let no share be lower, and nearly all of the mix's sums are shares.
The median customer's threshold is 90 samples an epoch, and 5,400 in five minutes.

## What each change gained

All figures are from `sampled` in virtual time: 1,000 routers at 1 in 4,096, the real admission, meters and merge, and no sockets. These rows are for seed 6107, with the sums submitted in the mix's order. Samples could serve 322.

| | admitted | refused for memory |
| --- | ---: | ---: |
| a share is held to its full window, if its first epoch cannot serve | 102 | 220 |
| panes are priced by the keys that repeat, with a wide margin; the first epoch is promised only where that is cheap | 249 | 73 |
| and the floor may take four fifths of the error of counting | 285 | 37 |
| the same with no margin, without and with that floor | 300; 315 | 22; 0 |
| **a margin that falls with the sample's rows** (0.3 and 0.2 for the doubtful part; 0.25 was chosen) | **302; 312** | 17; 2 |

**The wrong guess** was that accuracy was all that stood in the way. The first row is fewer than before: the 322 windows were priced at 10.4 GB, of 2.1.
Forced in, with the first epoch promised only where that was cheap, their panes took 1.1 GB for a price of 8.7.

**The price.** Admission counted every key that shows in total / floor draws, since one large flow record can put a key above the floor. A router's sample cannot: it weighs at most 1,500 bytes times the rate.
Above that only keys which repeat can pass, and the curve of keys already estimates those. With no margin, 105 of the 322 were priced too low, by up to 2.4 times, mostly customers with a few dozen rows in the statistics.
With the margin some 40 are, by up to 1.9 times, and all are of a few megabytes. Such a pane uses what is spare, or raises its floor. Other input keeps the old price.

**The floor.** A router sees a few samples of a customer in an epoch, and reports each whatever error it may add. That error buys more as a higher floor. For broad queries it is the other way round, since their counters are what runs short.
So admission prices both divisions and takes the cheaper, which is the high floor for one query in eleven. A floor of at least one sample for every query was only reasoned: at 30 samples an epoch it takes a ninth of epsilon, which those queries do not have.

**The first epoch.** Promising it wherever samples allowed left broad shares a tenth to a half of their epsilon for counting, and their panes took 3.7 GB of the price, against 2.2 without. It is now promised if that costs at most 0.2% of a budget more.

## Edits

`ok_from_epoch` is the last epoch of the version's first window. An edit that asks no more does not restart the window, so it notes how many epochs it inherits when it is confirmed. It keeps the earlier version's epoch while that is filling, even if it would not need one itself. A retry then gets the same reply, even after the earlier version is forgotten.

## Checked

`lab study windows --workload sampled,seed=6131 --epochs 60` admitted 316, and **five of them were `degraded` with their full windows**, at up to 1.27 times their epsilon. Their customers had less traffic than admission had estimated.
That estimate errs high on purpose: of 480 customers' shares on two seeds, 182 had under the three quarters that are planned for. Most have samples to spare. So a window's samples must now be enough at two standard errors below the estimate.

| standard errors | customers' shares admitted, on four seeds | that would be `degraded`, by their true traffic and the bound's square root |
| ---: | --- | --- |
| 0 | 169 to 173 | 4 to 7 |
| 1.5 | 164 | 2 to 4 |
| **2** | 154 to 160 | 1 or 2 |
| 4 | 121 to 132 | 0 to 2 |

No margin removes them all, since a filter with a few rows in the statistics can be overestimated tenfold ([Q-9](bugs/Q-9-fallen-traffic-is-degraded.md)). With the margin, the new seed 6177 admits 309, and refuses the others for accuracy.
Of those, every one that was promised its first epoch is `ok` throughout, and 305 with their full windows. Four are `degraded` for too few samples, at 1.01 to 1.15 times their epsilon, which is more than the table foretold.
Their customers had 24% to 46% of the estimated traffic. Counting's part of epsilon was still chosen at three quarters of the estimate, which left their samples too little. It is now chosen at the traffic that admits the query:

| counting's part is chosen for | admitted on seed 6177 | `degraded` with full windows |
| --- | ---: | ---: |
| three quarters of the estimate | 309 | 4 |
| **two standard errors below it** | **309** | **2** |
| three | 303 | not run |
| six | 253 | not run |

A smaller part lowers the panes' floors, so the others are refused for memory. Of the two that remain, one has too few samples for any part. Refusing it would take four standard errors, and by calculation about 30 shares that are `ok`.

Exact counts of 1,000 routers for 5 minutes would take about an hour of three cores, and were not made. With `seed=6178,switches=50`, all 86 full windows and their 590 keys were right, and one was `degraded`.
`SampledWindowsTest` holds 20 routers' full windows to exact counts.

The rest of the gap to the 371 that an ideal estimator could serve is the bound's own, with the planning for three quarters of the traffic and for lost samples.
