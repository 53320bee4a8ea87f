# The gate and its queue

**Outcome.** From memory and against the clock, 491 queries of `carrier` ran for 60 epochs at 11.9 million packets a second on four cores. No seal was over 8 ms late, and nothing was dropped or degraded.
That needs a ring of digests, which no input has yet: today's ring of frames would have overflowed. In a flood the gate takes 27 to 29 ns a packet, which is 4.0 to 4.3 cores at line rate. **The target of 4 is just missed.**

All figures are from a shared 32-processor Zen 4 VM at a load of 15 to 140, where a loop takes about twice its time on an idle core. No real card was tried.

## The problem

One thread took 127 to 136 ns a packet with these queries, and fell 2.3 to 2.9 s behind in each epoch, mostly in its first moments. A capture's rings hold 12 to 27 ms of such a link.
Helper threads read only a third of a millisecond ahead, so whatever held up the counting thread held up the rings. And in a flood every packet cost a whole selection, though few were sampled.

## The roofline

Four core-seconds a second leave 26.9 ns for each of 148.8 million packets. Every packet must be read, since totals are exact, and hashed for each shape of pair that it matches, since any pair may be new.

| for each packet of a flood | least, estimated | measured |
| --- | ---: | ---: |
| read 16 bytes from memory, and spread them over columns | 2 ns | 6 |
| a draw, four hashes, and comparing them | 2 | 5.5 |
| knowing its classes | 1 | 3 |
| the samples for admission | 1 | 3.5 |
| classifying the 8% that are ordinary, and copying what passes | 2.5 | 7 |
| totals, lists of rows and the rest | 0.5 | 4 |

The measured column divides 29 ns by one profile, in which copying and filling arrays cannot be told apart by caller. The ordinary front end takes 30 ns on an idle core and about 55 here, so a gate that classified every packet could not reach the target.

## The choices

| question | chosen | the others |
| --- | --- | --- |
| the gate's tables | the plan's own classifier, levels and cuts (`Screen`). IPv6, lists, negations and crossed filters then need no code, and nothing can disagree | A prototype with three tables of its own took 20 ns, and 13 in a flood. It knew only IPv4, filters on one field, and prefixes of 12 to 20 bits, and had a second copy of each hash |
| what waits | the packet in 16 bytes, and 2 for its draw's place in the seed's stream. It is selected again by the newest rules, so shedding thins the queue | Selections are several times larger, would be counters, and could not be thinned. Storing the draw takes 8 bytes |
| floods | one record is an example, and each field says cheaply which records no filter can tell from it (`Likeness`) | A cache of classes by flow would be state, and forged sources would miss it |
| samples for admission | the gate offers every record to the meter's own samples, under a lock for each batch. Their order does not matter | Passing the flow sample's rows would pass 6% of a flood. One witness for each batch would be a second kind of sample |
| early notices | a record's own draw places the first point of the Poisson process, so the gate treats a notice as one more threshold | Passing all that an early query matches would open the gate to any flood, since such queries seldom have a filter |
| totals | they travel in the queue, just ahead of their packets. Only shedding reads those that wait | In the prototype, error budget that was earned ahead of the queue degraded up to 97 queries |
| the close | batches go through unseen until the meter has opened the next epoch | Rules made in advance would need the last epoch's totals before they are counted |
| light switches and traces | no gate. They run the same classifier and samplers directly | A file is its own queue, and a second classification would be pure cost |
| threads | one gate for a source, since a source has one reader | A gate for each receive queue needs an input that has several |

The draw must go along. With a new draw after the gate, as sabotage, `GatedAnswersTest` and `GatedSwitchTest` both fail.
The gate is right only while rules never sample more than earlier ones did. `GatedEpoch` checks that, and the epoch is sealed as partial if it ever fails.

## How the queue is counted

The contract exempts a capture's input buffer of 64 MB from the counters, and nothing else of that size. So rings and queue share those 64 MB. The totals that wait, and the example's sets, which repeat the plan's tables, are counted with the queue.

The first division was 44 MB and 20. **`CaptureIT` then failed:** with four receive queues the rings held 174,000 small frames, where it requires 200,000. So the rings keep 56 MB, and the queue gets 8, or 363,000 packets.
A source says what it leaves. A ring of 16-byte digests could leave half, and hold 2 million packets itself. That is what the benchmark imagines.

## Measurements

`LiveLinkBenchmark --workload carrier,seed=550281`, which nothing was tuned on, at `4ffc867a`, on four processors at a raised priority. Admission took 491 queries. Packets came from memory, with one epoch repeated.
Each packet is accounted for in the switch's totals. These runs' answers were not merged, and "degraded" is the switch's own verdict.

| | epochs | latest seal | dropped | most in the ring | degraded | the gate, ns a packet |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| calm, against the clock, at a load of 70 to 94 | 60 | 8 ms | 0 | 632,000 | 0 | 50 to 60 |
| its first epoch, in a cold JVM | 1 | 187 ms | 43 million | full | 105 | 115 |
| its second | 1 | 6 ms | 6 million | full | 0 | 62 |
| SYN flood of 145 million a second, with the clock six times slower | 2 | | 4 million; 0 | full; 1 million | 80; 23 | 27.1; 28.9 |
| UDP flood, the same | 2 | | 0 | 1 million | 12; 9 | 28.8; 28.5 |

The gate's time includes reading the packets, and mixing the flood with the ordinary ones. In calm epochs the whole switch took 1.8 to 2.1 cores, with its helpers' spinning.
One gate carries about 35 million packets a second of a flood, so **a flood at line rate against the clock is not carried**. Its drops would be counted.
At the ordinary priority, beside other work on the same processors, calm runs dropped up to half of an epoch. The gate needs its core.

Over veth, a real switch captured 17,564,544 packets at 0.6 to 0.8 million a second through its gate. Its totals added up to exactly that, and all five answers were `ok`.
A light switch with 500 queries took 327 to 374 ns a record against 334 to 394 at `a409e46f`, in three runs side by side. An idle one takes 305 bytes more of its 151,500, with other changes since then.

## What each change gained

These are single runs with seed 77 at different loads, so shares of a profile mean more than times.

| change | before | after |
| --- | --- | --- |
| the example, in a flood | not run; a calm packet takes 55 to 70 ns | 36 ns |
| standing aside when behind, with copying by columns and the flow sample's thinning in four loops | 70 to 107 ns a calm packet, and drops in most epochs of one run | 57 ns at a lower load. The three were not timed apart |
| thinning in four loops, which the compiler vectorizes | 4.6% of 70 ns | 2.1% of 36 |
| sampled records that are like the example are not classified, with the meter's new rules for floods | 36 ns | 32 |
| a flood's constant fields are compared in one loop, without tables | 16% of the gate | 10% |
| single packets are recognized by one comparison of arrays | 5% | 2.5% |

The change added about 2,100 lines to the product and removed about 150.

## Wrong guesses

- **That a gate which sees every packet always helps.** At 80 ns it was the bottleneck of a calm link, while two helpers stood idle. It now lets batches through when it is behind and the queue is nearly empty.
- **That a slowed clock would show how much a flood passes.** The switch then believes that it has time to spare. Until floods had an allowance that does not wait for a shortage, the run measured the copying of packets that a real switch would have shed.
- **That a test of merged notices would show a gate that ignores them.** It passed without that code, since its sum sampled more finely than its notice. `GateTest` now has the case directly.
- **That the gate could start with the helpers.** They wait for 150,000 counted packets, which is more than the rings are sure to hold. The gate takes no counters, so it starts at the first burst.
- **That a parcel's totals are only "just ahead" of its packets.** They were up to 65,536 records ahead, which was enough to degrade over 100 queries in a cold epoch ([PF-951](bugs/PF-951-a-parcels-totals-came-too-soon.md)). They are now spread over the parcel.
- **That the gate fed all that admission learns from,** and that its queue holds 363,000 packets at any pace. See [PF-952](bugs/PF-952-the-mix-saw-only-what-passed-the-gate.md) and [PF-953](bugs/PF-953-totals-filled-the-gates-queue.md).

## What is left

- **An input of digests** has been [built since](digests-from-xdp.md).
- **Several gates.** Each would have its own queue, and the reader would take parcels from all of them, and a batch of the next epoch only once every queue has reached it. `GatedEpoch` and the samples already take any number.
- **A cold start.** The warm-up does not run the gate, and a first epoch has nothing to presume.
- **A flood of several kinds at once,** none of which is half of the traffic, costs the calm price for each packet.
