# Q-1401. A plan that fits was sometimes refused after the switches' first epoch

## How it showed

`OverrunIT` failed once in three full runs. Its last query was refused: "needs 11,460 counters, 11,362 free".

## Cause

The first guess was a short forecast in the snapshot. It was sampling noise. The test submits as soon as each of its two switches has sent one sample of 400 records.
Its steps were replayed with the switch's own samplers and no forecast. With one epoch's samples, 23 of 300 seeds were refused. With two epochs', none of 200 was.

Two estimates were worse than the data allowed:

- TCP had 72% of the packets in a fifth of the records. Its packets were estimated from those 160 rows, to within 8%, though the switch counts its total exactly and the other 640 rows were all single pings.
- A mean size was raised by one standard error, for the sake of heavy tails. That error was worked out from the squares of the sizes and not of their deviations, so 640 records of one size got 4% too.

## Fix

| | seeds refused |
| --- | ---: |
| before | 23 of 300 |
| A filter that passes most of the traffic is held to the exact total, less what the last epoch's sample shows not to match | 12 of 600 |
| Also, many rows of like sizes get almost no allowance for a tail | 2 of 1,000 |

The cap uses each epoch's own sample and not the pooled one. Pooled rows from before a flood would overstate what does not match, and so cap the flood.

About one run in 200 to 500 still failed. The test's eight queries take 94% of what one switch has, and the price of one of them rests on the sizes of 160 sampled records.

## Test

`FirstEpochPriceTest`. Both of its tests fail without the fix. `OverrunIT` now waits for a second epoch's sample before it submits, with which none of 1,500 replays was refused. Its queries, its overrun and its assertions are unchanged. One model proposed that, and another checked it.
