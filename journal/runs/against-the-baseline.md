# Against the baseline

`74932ab` **admits three times as many queries as the [baseline](baseline.md), `6eb0c89`.** With them its coordinators use a third more CPU, and it sends
3.3 times the bytes. Its median wait was shorter, but **these runs do not show that it is faster:** the host was busy, and each version had one very bad run.
On quieter hosts the baseline's median wait has been 222 to 385 ms.

The two ran `wide` alternately, three times each, on new seeds, with 500 queries offered and churn. Everything was on one otherwise idle
32-core AMD EPYC VM: 4,000 switches, their traffic generators, 3 coordinators and the clients.

```
./highwater lab bench --epochs 12 --warm-up 8 --oracle-seconds 5
```

| | baseline: median | worst | `74932ab`: median | worst |
| --- | ---: | ---: | ---: | ---: |
| admitted, of 500 | 154 | 151 | 483 | 482 |
| answers `ok` | 100% | **96.58%** | 100% | 99.91% |
| contributing: switches; traffic | 100%; 100% | **42%; 22%** | 100%; 100% | **85%; 48%** |
| wait, p50 | 460 ms | 3,680 ms | 253 ms | 2,151 ms |
| wait, p99 | 1,063 ms | **infinite** | 602 ms | **3,254 ms** |
| wait, max | 1,264 ms | **infinite** | 621 ms | **infinite** |
| coordinator CPU an epoch | 15.6 s | 21.7 s | 20.4 s | 35.2 s |
| switch CPU an epoch, with the generators | 76 s | 126 s | 82 s | 95 s |
| upstream an epoch | 57 MB | 318 MB | 190 MB | 192 MB |
| the most bytes in any second at one switch | 247,278 | **464,697** | 234,188 | 235,555 |
| a coordinator's resident memory | 5,223 MB | 9,885 MB | 4,856 MB | 6,779 MB |
| time to decide all 500 queries | 6.1 s | 7.2 s | 4.6 s | 4.9 s |
| p99 to acknowledge or refuse | 513 ms | 1,057 ms | 275 ms | 421 ms |
| wrong or missing answers | 0 | 0 | 0 | 0 |

Each row's worst is the worst of three, and need not be from the same run. The runs, in their order:

| version | seed | admitted | arrivals admitted | `ok` | wait p50 / p99 / max, ms | coordinator CPU, s | switch CPU, s | upstream, MB | checked whole | waited for the host, s |
| --- | ---: | ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| `74932ab` | 653952 | 483 | 72 of 103 | 99.91% | 2,151 / 3,254 / infinite | 35.2 | 95.1 | 192 | 129 | 736 |
| `6eb0c89` | 257417 | 163 | 83 of 106 | 96.58% | 3,680 / infinite / infinite | 21.7 | 125.6 | 318 | 35 | 808 |
| `74932ab` | 346036 | 484 | 95 of 103 | 100% | 235 / 602 / 621 | 20.4 | 81.8 | 190 | 123 | 171 |
| `6eb0c89` | 33322 | 154 | 105 of 107 | 100% | 335 / 592 / 754 | 14.6 | 72.2 | 57 | 151 | 100 |
| `74932ab` | 922999 | 482 | 99 of 105 | 100% | 253 / 341 / 540 | 19.1 | 77.1 | 171 | 230 | 11 |
| `6eb0c89` | 810302 | 151 | 104 of 105 | 100% | 460 / 1,063 / 1,264 | 15.6 | 75.9 | 56 | 76 | 118 |

- **Neither admits the whole mix,** so every run failed the scenario. Both are short of one busy switch's uplink. Both also
  miss the 200 ms to acknowledge a query.
- **Both were overloaded in their first run,** when the VM's processors spent about an eighth of their time waiting for the host's. The later version
  **missed the 3 s deadline**: its slowest answer was read after 3,270 ms, and the baseline's after 7,492. It degraded 5 answers, and 156 in its warm-up. Most were sums,
  in an epoch that lacked four fifths of the switches. Its upstream bytes hardly grew, while the baseline's grew fivefold and **passed the uplink's budget** of 250,000 bytes a second.
- **The later version starts worse.** In its other two runs, the first 5 and 6 epochs after the mix was admitted lacked switches, and up to 69% of the traffic. One answer took 3,475 ms,
  and one was degraded. That is warm-up, and not in the tables. The baseline, with a third of the queries, lacked none there. In [three scenarios](scenarios.md) on a quiet host, at most one such epoch did.
- Each version packs switches into processes in its own way, so their memory is not compared. Outside the overloads, the largest process had about 700 MB in the baseline, and 5,200 MB now.

In the [comparison before this one](baseline.md#with-the-order-reversed-against-26e776e), `26e776e` admitted 475, with a median wait of 493 ms, 17.6 s of coordinator CPU and 157 MB.
So the wait has halved since, and the bytes have grown by a fifth.

## One core

On another VM of the same kind, with a quiet host. Each figure is the median and range of three alternating runs, in millions a second.

| | `748c5cc` | `74932ab` | target |
| --- | ---: | ---: | ---: |
| packets through a switch, with 500 queries | 2.82 (2.80 to 3.17) | **4.94** (4.84 to 5.11) | 12 |
| reports through a merger, from blocks to answers | not run | 26.3 (24.8 to 27.4) | |
| the same, with the unpacking that a switch's home coordinator does first | 11.6 (11.5 to 12.2) | **15.2** (14.8 to 15.7) | 20 |

```
java -cp 'lab/target/lib/*' org.openjdk.jmh.Main PacketPath -p queries=500 -wi 5 -i 3
java -cp 'lab/target/lib/*' org.openjdk.jmh.Main 'MergeBenchmark.(merge|unpackAndMerge)$'
```

**Both targets are missed.** That for merging includes decoding: the merger meets it, and the whole way from a switch's bytes does not. Machines differ: the packet path has
[read 7.87 million](../packet-path.md#third-round-waiting-longer) on another, where the older code read 4.16. The baseline was not run again here;
it merged 13.1 million, without huge pages, and had nothing to unpack.
