# Storms and a backlog at full size, after the fixes to envelopes and backlogs

Four runs of `62c89af0`, one each, on an otherwise idle VM of 32 cores. One passed. None failed for a wrong or a missing answer. None was alternated with an older release, so they show no gain or loss by themselves.

## A recorded storm with two killed: passed

The command is that of [the twelve storms](twelve-storms-with-two-killed.md), so six of 13 have passed. It admitted 495 queries, and 99.24% of the answers were `ok`. The median wait was 1,198 ms. The kill's epoch was the slowest, at 2,512 ms, and had every switch.

## A site's cut and a kill of all coordinators: failed on time

`lab bench --profile kestrel --seed 811203 --recorded --coordinators 5 --sites 3 --round-trip-ms 90 --unhealthy --fault cut-then-kill-all --epochs 60 --warm-up 3 --oracle-seconds 0`

| | |
| --- | --- |
| the backlog of the cut of 27 s was in revisions | 105 s after its end |
| that of the kill | 89 s after its end |
| the first epoch after the site's return ([K-3029](../bugs/K-3029-a-sites-return.md)) | **4,258 ms** |
| the four epochs of the kill ([V-3004](../bugs/V-3004-slow-return-after-a-power-cut.md)) | **23.9 s** down to 6.7 |
| current answers that lacked healthy switches (F-3501) | **8 of 60 epochs,** by up to 539. Six came after the kill. Their last revisions lacked none |
| `ok` | all |

No check for a lost report failed, where [the last such run](an-unhealthy-kestrel.md) lost some on a busy machine. That one run on a quiet machine does not close [V-3001](../bugs/V-3001-backlog-at-full-size.md), and its backlogs are still slow.

## Live storms: both failed on contributors

`lab bench storm-up --seed S --oracle-seconds 3`, with 4,000 real switches on the coordinators' cores. Each admitted 497 queries, was never late, and counted 125 answers exactly.

| seed | `ok` | switches | traffic | the busiest switches |
| --- | ---: | ---: | ---: | ---: |
| 318546 | 99.80% | 99.65% | **82.2%** | **64.7%** |
| 431586 | 99.86% | 99.58% | **81.5%** | **63.4%** |

Every storm epoch lacked 29 to 52 switches, and no calm one after the first lacked any. That is [K-43](../bugs/K-43-storms-lack-the-busiest-switches.md), much as it first showed. It was not traced again.
