# Trying for a wrong answer from live input

A tester who had not written the redesigned input read its code and proofs, guessed at flaws, and tried them on real switch and coordinator processes, from `c1fb2c55` on.
Generators in Python kept the true traffic of each epoch. Everything ran on three cores, in network namespaces, at a load average of 60 to 160. The generators were not kept; each fix has a test.

## Wrong and `ok`, now fixed

Each case had ten epochs. "After" is the same input on real processes. Some thresholds had to be raised for that, since the wider bound rightly refused the old query.

| input | before | after | cause | test |
| --- | --- | --- | --- | --- |
| IPFIX packet samples that state their time, held for 0.8 or 2 s | 420 or 300 for 500 | right | only the arrival was used | `RecordsOwnTimesTest` |
| `stamp_by_arrival`, which `source check` advises, and flows idle for 10 s | 1,000 packets two epochs late | right | the stream's own times were ignored | same |
| a biflow whose reverse has its own times | 3,000 for 8,000 | right | not read | same |
| whole seconds after an uptime wraps, or the clock moves by 1 ms | 32 or none for 900 | `missing` | one change of phase proved a fine clock for ever (I-33) | same |
| sFlow that states 1 in 100, while its pool shows 1 in 25 | 4 times too high | `missing` | only a shortfall was tested | `SflowFaintTracesTest` |
| 60 samples lost in a burst that only the pool shows | key absent | in the bound | the test needed 100 | same |
| jumbo samples with the input 0 | 315 MB absent | in the bound | the proof assumes that loss does not pick jumbo packets | same |
| a dead sampler, with idle spells or cached counters | key absent in 2 or 3 epochs | `missing` | 0 packets balanced 0 samples, which cleared the fault | same |
| a queue holds sFlow for 1.2 s over a close, and drains slowly | 976 for 800 | `missing` | the uptimes showed it, but only a burst was sought (I-7) | same |
| PPPoE under two tags in a pseudowire, to a MAC that begins with 6 | an IPv6 key that never existed | right | only IP and ARP proved Ethernet | `MisleadingFramesTest` |
| a biflow's reverse from interface 0 | key absent | in the bound | taken for transit (I-37) | `VendorRecordsTest` |
| two selectors in turn, each 1 in 10 | 5 million packets absent | `missing` | the rates agreed, so one was taken | same |
| NetFlow v5 at a promised 1 in 20,000 | 100 million packets absent | right | cut to 14 bits | same |
| IPv4 repeated as mapped IPv6 | under the wrong key | right | taken for a tunnel | same |
| a packet section with a count of 20 | key absent | `missing` | counted as 1 | same |
| a real tcpdump with its default buffer, behind `cat`, paused for 1.2 to 10 s | 0% to 97% of the truth, in 9 epochs of 27 | `missing` from those 9 | a hole after under 128 frames was taken for a quiet link (I-3) | `PipeGapsTest` |

Four more were found by reading, and not run before their fix:

- A burst of jumbo samples that an agent drops, and datagrams that are stamped long before their batch leaves. Both were right on real processes afterwards (`SflowFaintTracesTest`).
- With `capture://`, ARP or tagged frames at least once a second built up a credit without limit, which explained away a driver's later drops (`DropBoundsTest`; a veth cannot show it).
- A captured card that later joins a captured bridge counts twice. `CaptureIT` shows the double count, which is now a gap (`cards_stacked`).

**Healthy and `missing`, now fixed.** A router that refreshes its port counters every 15 or 30 s was out of 10 epochs of 10, and is now in all (`SflowPortCountersTest`). Counters that stand still while samples come prove their own age.

## What went wrong on the way

- The first fix for jumbo samples took any two lost datagrams in a row for a burst. `RouterExportsIT` then had an admitted query degraded, with ε of 0.178 for 0.15. Three in a row now count as chance, and its worst ε is 0.134.
  Taking every lost sample for a jumbo one would be simplest, but by calculation widens the loss term sixfold on networks that have none.
- An earlier run of that test failed in three methods, with datagrams dropped and samples late. Two other clusters and two builds shared its three cores.
- Limiting the credit for discarded frames has a cost. Doubly tagged frames that a full ring drops are also discarded by Linux, and then count as `card_drops` too. That widens an epoch which had losses already; a pause without overflow gave none.
- Allowing a coarse clock's milliseconds to wander was rejected: an exporter on a real timer sends the same. It is a new limit below.

## Tried, and not wrong

| what | result |
| --- | --- |
| `capture://`, `highwater capture`, pcapng with drops, IPFIX with declared losses and sFlow with skipped numbers, together. Tags, merged TCP and long IPv6 headers. 16 queries of sums, shares, distinct counts, ports and flags, with 151 edits. Pauses of 7 and 14 s, full rings, a link flap, and kills of switches and the coordinator | 816 answers and revisions, of which 531 `ok`; no wrong key, exact total or version |
| sFlow at five rates from 1 to 16,384 and unsampled IPFIX, with jumbo packets and losses. 12 of 24 queries were admitted | 384 answers and revisions, of which 362 `ok`; none wrong |
| pcap and pcapng files in both byte orders, with random pseudowires, labels and lengths of 0 | 8 of 8 right |
| SRv6 and 6in4 with the inner header first; a rate in another domain that changes; sampler 0; ignored and unsent totals every 10 to 40 s | right or `missing` |
| I-1 to I-3 with the guide's tcpdump, a buffer of 256 kB and paused listeners; I-4, I-7, I-8 and I-12 with generators | right or `missing`. I-9 to I-11 and I-13 were left to their unit tests, which pass |
| healthy sFlow with adaptive rates, batches, 1% loss, reordering and idle seconds; element 315 as the guide sets it up | contributes |

On the final code, the first row was repeated with another seed, and none of 1,008 answers was wrong. Of 51 cases of exports, only the card that stops metering (below) was.

No flaw was found in the proofs of counted losses or of separate rates. The older assumption about lost jumbo samples was false for bursts, as above.

## Verdicts on the [limits](../../docs/reference/input-limits.md)

A row is accepted if its test has two histories with the same bytes at the same times, and nothing in the input shows the fault before the seal.

| limit | verdict |
| --- | --- |
| a line card never heard; a port or family without a monitor | accepted. The test has a family, and a port is the same |
| a filter on ingress | accepted, narrowly: unmatched records from egress are odd, but a router that rewrites sends them too |
| a sampled monitor that has just left | accepted; later epochs are guarded |
| a raised timeout | accepted; later epochs are guarded |
| an unsampled monitor; undeclared flow sampling; a periodic sampler | accepted. A sampler may state that it is periodic, but not that traffic keeps step |
| ports given up on; later fragments; padding | accepted |
| NetFlow v9 on a slow path; sFlow on a long path | accepted: constant delays |
| sFlow held back or in batches | **too wide.** The twins stamp each datagram as they send it. Earlier stamps are a trace, which is fixed, and the row is narrowed |
| loss before a sampler without counters; a pause under 1.5 s | accepted |
| an edge port without a sampler | accepted. The twin test has the unpolled port; the unlisted one is the core port in `SflowPortCountersTest` |
| a packet that turns round; input 0x3FFFFFFF; sampling moved to members | accepted |
| a small or recent loss, or wrong rate | **rejected as it stood:** a rate four times off, a burst of 60 and a known dead sampler all left traces. Those are fixed. The rest is accepted for losses; no test has twins for a slightly wrong rate |
| a probe that drops or skips | accepted; see below |
| drops before tcpdump | accepted for a tcpdump that keeps up. **Rejected for a small buffer,** whose frames come late and end in a hole. That is fixed. Pauses under 250 ms remain in the row, without a twin test of their own |
| merged packets; a first straggler; a driver that counts late | accepted |
| a mirror, XDP, or a driver without its own count | had no test. `CaptureIT` now has the mirror, which is accepted. **The driver's part was too wide,** and is fixed. XDP, and drops within a second of frames that Linux may discard, have no twin test |
| new: a card that stops metering and resumes its numbers; whole seconds that wander | added with twin tests, which no second reader has judged. The first was wrong in 6 epochs of 10 |

## What the deleted guesses used to catch

Both are still wrong about the real traffic, and both fall under the contract's limits. `capture://` was right in all 27 epochs of the same run.

- A real pmacct that was paused for 1.2 s over a close gave `ok` answers with 80% and 120% of the truth. In a separate run it sent one batch a second, so one had probably slipped over the close.
- A local softflowd with its default buffer, paused for 2.5 s, gave 95% and 90%.

## Not tried, or left

- Port counters' bytes are not balanced, so a small loss of very large packets passes the gate.
- A cache of counters that is over 10 s old, but is refreshed between any two polls, cannot prove its age. By reading, such a router may be `missing` when its traffic jumps.
- Elements 23 and 24, which some probes may use for the reverse direction, are not read.
- No physical card was used, and only one coordinator.
