# Recorded loads: the whole fleet on one machine

Traffic generators filled a 32-core machine before the coordinators did, so a regression in storms went unseen.
`lab bench --recorded` has the product's meters count a load once, in virtual time, and plays their reports to real coordinators ([reference](../docs/reference/bench.md#recorded-loads)).

## Options and wrong guesses

- A prototype had its own uplink, a fixed merge seed and forced sharing of measurements. The rig uses the product's `Uplink`, so pacing, credit and failover are real, with no test hook.
  That costs 8.2 to 11.3 CPU-s an epoch on `wide`, against 4.8.
- Frames name measurements by id. So queries go one by one to an idle cluster (with 4,000 switches, 250 ms each: 125 s by arithmetic), and the recorder asks an idle admission which ones share a measurement.
- The first run submitted nothing: an encoded plan has no query names. Comparing whole measurements failed, so ids and pair sampling are compared.
- Demanding equal estimates gave 14 false alarms in 909: the merge randomizes distinct counts behind a lossy filter. Those alone now need only agree within their bounds, which is weaker.
- The oracle is the cost: 50 s for `wide`, against 20 s to record. Hence kept counts and `--oracle-seconds`.
- `botnet` uses trains of 93 packets, as 7e10 single ones an epoch cannot be generated. `sampled` feeds samples, not datagrams (100 routers: 3 of 100 queries admitted).
  `carrier` ran only as 100 switches at load 0.05, and passed. `full` has not been run.
- `lab/plant lab/defects/3-merged.patch` is caught: 86 wrong answers.

## The starting point

A quiet 32-core AMD EPYC VM with 128 GiB; in recorded runs the coordinators have 24 cores. **Each row is a single run**, at `5f836e43`, of `./highwater lab bench`.
All but e add `--recorded --seed 408117 --oracle-seconds 40`. CPU (the coordinators') and upstream are for an epoch.

| | arguments | verdict | admitted | `ok` | switches: mean; least | wait p50; slowest read | CPU | upstream | flagged wrong | counted exactly | recording |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a | `storm-up --profile kestrel --fault kill-two` | BROKEN | 475 | 63.5% | 30.9%; 0 | 3,013; 53,887 ms | 109 s | 1,084 MB | **1** of 9,500 | 55 of 1,900 | 126 s |
| b | `--profile kestrel --coordinators 5 --epochs 8` | FAILED, on admission | 475 | 100% | 100%; 100% | 503; 720 ms | 40 s | 529 MB | 0 | 82 of 950 | 44 s |
| c | `storm-tenfold --fault kill-one` | BROKEN | 491 | 76.0% | 98.6%; 81.9% | 1,461; 2,279 ms | 41 s | 410 MB | **92** of 8,838 | 556 of 1,964 | 50 s |
| d | `--profile growth --coordinators 3 --non-voters 3 --epochs 6` | stopped at 600 s | | | | | | | | | 70 s |
| e | real switches: `storm-up --seed 774013 --warm-up 6 --epochs 9 --start-seconds 65 --oracle-seconds 2` | FAILED | 495 | 95.4% | 88.1%; 13.2% | 285; 2,967 ms | 27 s | 232 MB | 0 | | |
| f | `botnet` | out of heap, before the cluster started | | | | | | | | | |

- **a reproduces the collapse.** Before the kill the storm's answers took under 2 s. In all nine epochs from it, they had under 2% of the switches, and at most 55% were `ok`.
- The storm's first epoch had 56% `ok` in c, and 60% in e. The first warm-up epoch of a and b had 1% and 16% of the switches.
- d began to play at 207 s and never reached the check. The cause is unknown.

Calm `wide`, recorded (`--seed 408117 --warm-up 4 --epochs 8`, 3 coordinators), ran six times, at `4df7f970` and `0e3226d5` in turn: one product, before the new recovery.
All had 491 admitted, 100% `ok` and contributing, 0 wrong of 5,892, and the whole recording counted exactly.
Wait p50: 198, 195, 190, 212, 204, 201 ms. Maximum: 413, 936, 221, 825, 234, 413 ms. CPU: 17.1, 18.3, 17.2, 30.2, 17.6, 16.3 s.
Upstream was 199 MB (231 in the fourth, when the host withheld 30 CPU-s, against 1 to 9). Real switches had given 198 MB and about 20 s.

## The 93 flagged answers: the check was at fault

Three were seen, in part. Each differed from the recording in which keys it listed. The suspect is the check: `KeyTable.top` lists any of the keys that tie for the last place,
under the same bound, and `Differences` excuses a missing key only under a wider one. **That is not confirmed.**
A rerun of c with ties allowed hit its 275 s limit before the verdict, so the check is unchanged.

### Second reading: 10 answers remain unexplained

One more run of c with ties allowed (`f5cc9435`, `--oracle-seconds 0`, 244 s) was still BROKEN: 491 admitted, 76.0% `ok`, and **10 flagged, which are unexplained**.
The fall from 92 suggests that most were ties, but these are two separate runs, and the second counted nothing exactly. Wrong answers are not ruled out.

- Ties are real: `KeyTable.top` ranks by observed sum alone, and the bound allows for the first key left out.
- Two of the 10 were seen, in part (`volume-9` and `volume-18`, one epoch). Both leave out keys whose lower end is 0, and whose estimates *fall* as their upper ends rise:
  52,126,364 with 105,663,988, but 52,125,661 with 105,664,046. The product cuts by observed sum, while the check takes the least estimate for the last place.
  That could flag a right answer. It is a guess, and untested.
- **`f5cc9435` is not merged.** It shares that assumption, and could be stricter: it excuses a tied key that is dropped with no other in its place, under the same bound.

d was not run again, so its cause is still unknown.
`botnet`'s records are now made as they are read. That should end f's heap failure, but has not been run at full size.

### The cause

That guess was wrong. A sum's estimate does rise with its observation. It is the *upper end* that can fall, since a key's margin shrinks with its size.
So a raised cutoff can give a slightly narrower epsilon, which is still true: a key above the cutoff has at most the cutoff's margin.
The check excused a shorter list only under a strictly wider epsilon. It therefore flagged right answers of two kinds, both out of room:

- distinct counts that were cut inside one run of tied keys, with equal epsilons;
- sums whose cutoff had collapsed, with a narrower one (`volume-9`: 1.461392544 against 1.461393010).

The original answers were not kept, so both kinds were made again from c's recording, and every answer that the old rule flagged was counted exactly.

| answers | old rule flags | new rule flags | wrong by the oracle |
| --- | ---: | ---: | ---: |
| c on real coordinators, on a full machine (load 50), where most answers had few switches | 4 of 11,252 | 0 | 0 of 4 |
| c's two storm epochs in one process, with 70% of the room for keys and the switches in reverse order | 19 of 982: 16 ties and 3 sums | 0 | 0 of 19, with 21,409 keys |

The new rule accepts a shorter list if its bound is wider or its reason says that it ran out of room at that many keys. A tied key may be swapped only where room ran out. The bound must still allow for every key left out.
A second reader found it sound, except that it allowed any narrower epsilon. It now allows 1%, where the most seen was 0.26%. The one answer of run a was not made again.

## Why `growth` stalled

The machine ran out of memory: 125 of 125 GB were in use. Ten players could each grow a heap of 32 GB, and did once the coordinators fell behind and frames were sent again. Players now share a quarter of the memory.
