# I-603. A counter datagram made a flood's first batch count in the wrong epoch

**Fixed.**

## How it showed

Found by a model that tested the input fixes and had not written them. An agent sent 10 samples every 2 s until a flood began, and counters every 500 ms. 4 answers of 8 were `ok` and wrong.

## Cause

Only a large batch made an epoch wait for the next. After a small one, the counters sealed it.

## Fix

An epoch also waits if the agent has twice in a row sent a datagram without samples, and then four or more at once. An agent that has never shown that cannot be told from a prompt one, which is a stated limit.

## Test

`SflowBatchesTest.aFloodsFirstBatchIsAwaitedThoughEarlierOnesWereSmall`.

## Cost

A quiet agent whose traffic comes in bursts is sealed later, by up to the gap between them.
