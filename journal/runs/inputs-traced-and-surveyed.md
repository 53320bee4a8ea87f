# Two untraced results of the inputs, and new surveys

[The earlier runs](inputs-after-the-last-fixes.md) left a count and 19 `missing` epochs unexplained. All runs here had real processes on two cores, which up to three clusters and a build shared.

## pmacct's flood was counted as the contract says

The case of [I-102](../bugs/I-102-both-timeouts.md) takes the packets' own times for the truth, while the contract spreads a record evenly. It was run at `13b823cd` with both counts, and with the sender held up before a close on purpose.

| hold-up, ms | sender's worst lag, ms | on the wire | spread evenly | answered |
| ---: | ---: | --- | --- | --- |
| 0 | 54 | 5,000, 10,000, 10,000, 3,000 | 4,978, 9,999, 9,999, 3,024 | the same |
| 80 | 74 | 5,000, 9,840, 10,160, 3,000 | 4,983, 10,006, 10,006, 3,006 | within 1 |
| 400 | 394 | 5,000, 9,200, 10,800, 3,000 | 4,973, 10,001, 10,001, 3,024 | within 1 |

So a lag of 80 ms gives a difference of 1.6%, and every answer is within a packet of the even spread. The first run kept no times, so its own lag is not known.

## The survey's `missing` epochs

Seed 31877 lost the same number, 51, at `13b823cd`.

| epochs | routers | cause |
| ---: | --- | --- |
| 11 | 6, 12, 47 | [I-977](../bugs/I-977-repeated-start-without-a-predecessor.md) |
| 8 | 11, 52 | [I-976](../bugs/I-976-punctual-flow-taken-for-a-stall.md) |
| 22 | seven with two timeouts of 60 s | [I-683](../bugs/I-683-two-long-timeouts-start-late.md) |
| 5 | 15, with those timeouts too | I-977, after an outage |
| 5 | 31, with those timeouts too | It has only uptimes and rebooted to a new port, so it counts from its first flow's arrival, 61 s later |

## After the fixes

These ran once each, with the fixes of I-971 to I-974, I-978, PF-814 and I-36, and before that of [I-943](../bugs/I-943-a-line-cards-own-uptimes.md).

| run | wrong epochs | routers that contributed | promised epochs `missing` |
| --- | ---: | --- | --- |
| 26 cases of vendors' exports | 0 | every healthy one | 0 |
| flows, the new seed 60413 | 0 | 53 of the 54 whose queries were admitted | 18: by their counters, 10 of I-977, 5 of I-976 and 3 of I-683 |
| sFlow, the same seed | 0 | 60 of 60 | 7, at three agents with 2 samples a second that poll only every 20 s. `13b823cd` lost the same 7 |
