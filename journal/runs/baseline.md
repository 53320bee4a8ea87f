# The baseline

**Outcome.** The baseline admitted about 150 of the 500 queries on `wide`. Later versions admitted three times as many, and the first of them overloaded the machine in every run.

The baseline is commit `6eb0c89b23daab0a4cbb5780fc04af5ceddcf27b`, tagged `baseline`: the first version that did the
main job from start to finish. Later versions are measured against it, so the workload, the mix and the scoring of `lab bench` must stay as they are.

## Its figures on `wide`

    ./highwater lab bench --epochs 12 --warm-up 8 --oracle-seconds 5

A 32-core AMD EPYC VM ran nothing else: 4,000 packed switches with their traffic generators, 3 coordinators and the
clients. 500 queries were offered, with churn. The baseline and a later commit, `f1eb625`, ran alternately, each run on
a new seed. The machine has 160 s of CPU an epoch.

| version | run | admitted | churn | `ok` | contributing: switches / traffic / busiest | wait p50 / p99 / max, ms | coordinator CPU, s an epoch | switch CPU, s an epoch | upstream, MB an epoch | coordinator memory, MB | wrong / missing |
| --- | ---: | ---: | ---: | ---: | --- | --- | ---: | ---: | ---: | ---: | --- |
| `6eb0c89` | 1 | 144 | 69/103 | 99.6% | 23% / 14% / 5% | 2,784 / 11,157 / inf | 25.9 | 129.4 | 244 | 7,542 | 0 / 0 |
| `6eb0c89` | 2 | 151 | 103/104 | 100% | 100% / 100% / 100% | 223 / 337 / 518 | 13.6 | 64.4 | 56 | 4,169 | 0 / 0 |
| `6eb0c89` | 3 | 151 | 99/103 | 100% | 100% / 100% / 100% | 251 / 382 / 430 | 14.0 | 65.5 | 55 | 4,054 | 0 / 0 |
| `f1eb625` | 1 | 311 | 94/102 | 69.5% | 32% / 14% / 0.5% | 53,175 / inf / inf | 24.0 | 135.4 | 783 | 16,311 | 0 / 1,583 |
| `f1eb625` | 2 | 318 | 90/102 | 99.8% | 56% / 26% / 0% | 10,259 / 43,309 / inf | 23.2 | 135.4 | 768 | 15,378 | 0 / 7 |
| `f1eb625` | 3 | 320 | 92/104 | 99.9% | 48% / 22% / 0% | 7,041 / 24,614 / inf | 23.3 | 135.4 | 739 | 16,726 | 0 / 0 |

A wait is infinite when an answer was degraded or missing. Between 99 and 328 answers of a run were checked whole, and
all for their form and planted keys.

## What they said

- **The baseline refuses 70% of the mix.** The commonest reason was the bytes that one busy switch may send after the
  close. Its wait of a third of a second is therefore no wait at full capacity.
- **Its first run broke a budget**: a switch counted 463,160 bytes upstream in one second, where 250,000 are allowed.
  In that run the VM's processors waited 78 s for the host's, against 4 and 5 s in the other two.
- **Overload fed itself.** That run had no more queries than the others, yet used twice the switch CPU and 4.4 times
  the bytes, on a machine with no CPU to spare. We had expected a stall to cost a few late epochs.
- **Admitting more made things worse.** `f1eb625` admits twice as many queries, and filled the machine in every run.
  Answers came up to 76 s late, and the coordinators grew to 16 GB each. Runs with 200 switches had shown none of this.

## The same again, against `662f7b9`

| version | run | admitted | `ok` | switches contributing | wait p50 / p99 / max, ms | coordinator CPU, s | switch CPU, s | upstream, MB | waited for the host, s |
| --- | ---: | ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| `6eb0c89` | 1 | 154 | 96.3% | 30% | 3,409 / inf / inf | 27.8 | 128.0 | 428 | 19 |
| `6eb0c89` | 2 | 141 | 100% | 100% | 222 / 371 / 467 | 13.7 | 61.5 | 55 | 4 |
| `6eb0c89` | 3 | 155 | 100% | 100% | 254 / 454 / 512 | 13.8 | 66.2 | 56 | 2 |
| `662f7b9` | 1 | 197 | 100% | 100% | 351 / 545 / 661 | 16.1 | 73.4 | 78 | 40 |
| `662f7b9` | 2 | 191 | 100% | 100% | 308 / 499 / 506 | 14.4 | 67.0 | 78 | 1 |
| `662f7b9` | 3 | 181 | 100% | 100% | 335 / 575 / 657 | 17.3 | 74.3 | 74 | 13 |

`662f7b9` never filled the machine. It [damps overloads](../relay-overload.md), but it also admitted 120 fewer queries
than `f1eb625`, and these runs cannot say which mattered. In one of its runs a reply to a query took 8 s; we did not find why.

Both of the baseline's overloads came in the first run on a fresh VM, which the later version never had. That order may
favour the later version.

## With the order reversed, against `26e776e`

The later version had the first run, and neither fell into an overload. So the baseline's overloads may owe as much to the
fresh VM as to its code. It did pass the uplink's budget again, once.

| medians of three | admitted | wait p50 / p99 / max, ms | coordinator CPU, s | switch CPU, s | upstream, MB |
| --- | ---: | --- | ---: | ---: | ---: |
| `6eb0c89` | 160 | 324 / 474 / 660 | 14.6 | 71 | 56 |
| `26e776e` | 475 | 493 / 617 / 781 | 17.6 | 75 | 157 |

One run of `26e776e` degraded 6 answers of one sum. Every run is in `docs/performance/baseline.md` as it was at `74932ab`.

## On a busy host, against `74932ab`

The later version had the first run again. Both versions were overloaded in the first of their three runs, in which the VM's processors waited over 700 s for
the host's. The baseline's bytes grew fivefold and passed the uplink's budget; the later version's hardly grew, but it missed the deadline.
[The figures](against-the-baseline.md) are in the docs.
