# Stated facts about flows

## The problem

Fixes to the flow exports did not converge. Of 98 bugs in the inputs, 22 came from an earlier fix. Most sat in code that inferred a router's configuration from its traffic, or that let a setting stand in for evidence.
Scripted routers on real switches gave these wrong `ok` answers at `2fe60105`:

| input | answers |
| --- | --- |
| `stamp_by_arrival`, and two cards whose uptimes are 5 s apart | 12 of 12 wrong |
| `loses_nothing`, and a first loss stated from a new port | 12 of 12 wrong |
| totals of losses from a second port | 5 or 6 of 12 wrong |
| `sampling_rate: 1000`, and a router that went to 1 in 100 and said so 57 s later | 5 of 5 up to ten times too high |
| `export_delay_ms: 17000`, and a flood held for both timeouts of 15 s | absent from 2 |
| [G-201](bugs/G-201-header-uptime-in-seconds.md), [G-202](bugs/G-202-flows-without-a-direction.md) | 12 of 12 wrong |

## The rule

Evidence may refute a stated fact, but never establishes one. No setting forecasts traffic, or shortens the wait for evidence that is coming.

What went: `stamp_by_arrival` with `WaitingRecords` and most of `RecordAges`; `loses_nothing` with `LossMemo` and `LossSurvey`; and `IdleCuts`, `MonitorDetector` and `ActiveTimeoutDetector`.
A removed key stops the switch with advice (`RemovedKeys`). As an unknown key it would have stopped it without any, and as a column of a fleet's file it would have been ignored.

One inference stays. Two records with one start prove that a router repeats its flows' starts. Removing that would cost Junos two more lines, and the proof is a refutation of the default.

## A configured rate

| option | result |
| --- | --- |
| believe it at once, as before | the tenfold error |
| always require options after the epoch's last flow | Right, but a router with a timeout of 60 s and options once a minute misses about half its epochs, and one with options every ten minutes nearly all. No setting would help |
| **wait while options can still come in time, and believe it otherwise** | chosen |

The five wrong answers are now `missing`, as in the control without the setting. A rate that has been stated only once is always awaited for the whole 89 s, since nothing shows its interval.
The cost is latency: IPFIX packet samples with `sampling_rate` used to be in the first answer, and now wait for the next options. What remains is a stale setting at a router whose options come too seldom, which is a stated limit.

## A fixed delay

Refusing a delay below the sum of the timeouts was the first plan. But the timeouts often come in options, long after the file was loaded, so the refusal would have been a healthy router that is `missing`.
Waiting for the sum anyway takes less code, and the flood is in all four answers. `cuts_idle_flows` lets the shorter delay stand.

Reading that wait showed two more holes, each of which has a test:

- A router that died between the export delay and the sum of its timeouts was taken to be complete after 89 s, without the flows in its cache. A silence of over twice its recent gaps now makes it `missing`.
- A total of unsent flows was taken to cover traffic older than the export delay, though a flow can be held for both timeouts.

## Totals from another port

A stream of options alone counted as moved whenever another port had spoken after it. It now moves only if some stream of traffic was superseded since it was last heard. The case's 12 answers are `degraded` and right.

## What the decoders skipped or clamped

| place | before | now |
| --- | --- | --- |
| a count at its field's maximum | exact | `missing` from the flow's epochs |
| fewer than 20 bytes a packet, or bytes without packets | believed, unless the flow was huge | the same |
| a total of losses at its maximum | no loss, since it did not rise | `missing` |
| a 257th scope of totals | not followed | `missing` |
| a set of a reserved kind; data after a set of length 0; a cut record | skipped | `missing` |
| IP version 0 with an EtherType that may carry IP | skipped | `missing` |
| a timeout of 2^63 s or more | 0 | too long |

A stuck count of bytes could have gone into the bound, as the packets times the longest packet. `missing` needs no second path, and a stuck count of packets has no bound anyway.
Counts of under 32 bits are still taken not to wrap, since RFC 7011 allows a reduced size only for values that fit.

## Wrong guesses

- The first form of the fix for G-201 doubted softflowd's first burst, whose uptime is 0 when it reads a file. `LiveSourcesIT` showed it. Probes, and NetFlow v5 headers with nanoseconds, are now trusted.
- Testing only for uptimes that are multiples of 1,000 would miss every router that has been up for over 49 days, since a wrap moves them by 296 ms. They stay multiples of 8.
- Two older scripts seemed to show that a healthy router no longer contributed ([A-101](bugs/A-101-exports-not-awaited.md), [A-106](bugs/A-106-scrape-lacks-a-router.md)). They read their last epoch 20 s after its close, and with only `active_timeout_ms: 10000` the wait is 27 s. With 15 s more, the router is in every epoch of the second script.

## Lines

In `traffic`'s main code, removing the settings and detectors took out 1,057 lines and added 190. The fixes added 295 and took out 85.
Passing one `DataRecord` in place of a template, a buffer and an offset, and other tidying, took out 501 and added 380. In all it is 778 lines shorter.
