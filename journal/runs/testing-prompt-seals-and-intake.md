# Testing prompt seals, standbys and the intake

A model that had not written the code checked `7cc48199d`, `062a130be`, `9d623d603` and `3a10bd3d6`. Three coordinators and eight switches ran live on four cores of a loaded machine.

## What failed

- [PF-960](../bugs/PF-960-a-huge-key-understates-a-counts-traffic.md): a distinct count's `traffic` is up to seven times too low for a flood on one key. It is older than these commits, and has since been fixed.
- `input-limits.md` still allowed the kernel 500 ms, and did not name a driver's late first drops. It now has [both cases](../own-capture.md#how-soon-it-seals). Neither was produced: a veth counts its drops at once, and no processor was stopped on purpose.

## What held

| run | result |
| --- | --- |
| `capture://` and `xdp://` on idle and busy veth pairs, in two runs. Frames came up to each close, in floods of up to 775,000 a second. Switches were stopped for 0.03 to 5 s around closes. | All 343 `ok` totals matched the sender's count, but for frames whose sending spanned a close, and XDP's stated 10 ms. The other 25 followed full rings, and were `degraded` with true bounds. No switch was `missing` in the end. |
| Two routers with two collectors each, by IPFIX and then by sFlow, through 17 cuts, 10 pauses and 6 kills. Queries, a filter and a list changed every 3 s or so, and the healthy collector was held up at the closes after each return. | All 1,606 answers and revisions were true by the sender's counts. Both routers were in every last revision, but for an epoch still due at the end. With sFlow they were in all 442 first answers. |
| 450 generated IPFIX routers, replayed through `ef18d310` and the new collector. Samplers, inputs, options and templates changed within datagrams, in flows and packet sections. | The records, bounds, verdicts and counters of 4,875 epochs were the same. 1,272 were complete. |
| 50 more with buffers of 40 to 200 kB, of which 45 filled. | The verdicts were the same, and each complete epoch had every record. |
| Thinned distinct counts, in six live floods of up to 2.3 million pairs over many keys. | `traffic` was within 6% of the pairs that were captured. |

Both listeners also got 60 bursts of each kind in turn, live, with the socket's buffer held to Linux's default of 212,992 bytes. Three datagrams came just before each burst, to put the new one to sleep.

| datagrams of 1,369 bytes | lost by the old | by the new |
| --- | ---: | ---: |
| 100 or 170 at once | 0 | 0 |
| 300 at 1 Gbps | 9, in one burst | 119, in one |
| 1,000 at 220 Mbps | 29, in one | 0 |
| 1,000 at 1 Gbps | 15,939, in 58 | 1,107, in 10 |
| 300, due 3 µs apart | 2,192, in 52 | 20, in 3 |
| 1,000, the same | 27,246, in 60 | 13,343, in 56 |

No real card, pipe or second site was tried.
