# Results before 0.2.0

These tables were the manual's until the release had figures of its own. Most name drafts of `43ab4b1a` that the history lacks. Figures are of `66b090ad` unless another commit is named.

## On one machine

It was a 32-core AMD EPYC VM with 128 GB. In [recorded](../../docs/reference/bench.md#recorded-loads) runs the coordinators share 24 cores, and answers were compared with the recording but not counted exactly. Otherwise the switches replay their traffic, and share the machine.
`$R` stands for `--recorded --oracle-seconds 0 --warm-up 4`.

| `lab bench` | admitted | `ok` | fewest switches | slowest answer |
| --- | ---: | ---: | ---: | ---: |
| `--profile wide $R` | 497 | 100% | 100% | 0.35 s |
| `--profile kestrel --coordinators 5 $R` | 497 | 100% | 100% | 0.45 s |
| `storm-up --profile kestrel --fault kill-two $R`, with 20 cores for the coordinators | 497 | 96% | 100% | 2.0 s |
| the same with 24, while the host withheld an eighth of the processor time | 497 | 29% | none | it collapsed |
| `storm-tenfold --fault kill-leader $R` | 497 | 77% | 100% | 1.1 s |
| `botnet --coordinators 5 --fault kill-leader $R` | 497 | 99.8% | 100% | 1.2 s |
| `--profile carrier --coordinators 5 $R`, at `90edb9b8` | 491 | 100% | 100% | 0.25 s |
| `dense --switches 6`, twice, at `90edb9b8`; [the second on a busy host](../the-mix-on-full-links.md) | 423; 422 | 100%; 0% | 100%; none | 0.33 s; 1.9 s |
| `storm-up`, [three times](cost-of-the-fixes.md), at `1fe53da9` | 495 to 498 | 99.97% | 92 to 98% on average, with 74 to 80% of the traffic | 2.2 s |
| `storm-up`, [with another seed](storms-and-cold-fleets.md), at `3ccfd588` | not noted | 96.6% in the storm's first epoch | 100% | 1.3 s |
| `--profile sampled $R`, at `1a5e699b` | 87 | 100% | 100% | 0.13 s |
| `--profile growth --coordinators 5 $R`, at `03e23ebb` | 1,999 | 96% | 100% | 1.7 s, but 7.5 s in the warm-up |

`--profile full --coordinators 5 $R`, at `0cd6fe3f`, admitted 493 queries and took at most 0.73 s. Its recorded switches had 2,000 more counters for queries than real ones.
On full links, "over 2,000 destinations" is asked at an epsilon of 0.5. `full` repeats one epoch, and refuses that query.

## One full link

[One thread](../../docs/packet-path.md#measuring) with 485 of `carrier`'s queries forced on it (`--force-all-but 15`) counts 10.6 to 12.8 million packets a second, and two count 18 to 24 million, [in three runs](../looking-up-on-any-thread.md) shortly before `ade050ff`.
The longest backlog is 0.3 to 1.0 s on one thread, so that does not carry a live full link. On two it is 10 to 170 ms.

[The gate](../../docs/packet-path.md#the-gate-and-its-queue) was measured with 491 queries, on four processors of a busy Zen 4 VM. Packets came from memory, through an imagined ring of 2 million and a queue of 32 MB. [The journal](../the-gate.md) has the runs.

| traffic | time | result |
| --- | --- | --- |
| 11.9 million packets a second, for 60 epochs after three of warm-up | against the clock | seals at most 8 ms late, with nothing dropped or degraded, in about two cores |
| a SYN or UDP flood of 145 million a second | six times slower | the gate takes 3.9 to 4.2 core-seconds a second, and the whole switch 6.3 to 7.1 |

No real card was tried. `capture://` reads 1 to 3 million frames a second. On a veth, [XDP](../digests-from-xdp.md) takes 19 to 61 ns of the kernel for each frame, in place of about 330. One gate takes at most 35 million packets a second.

