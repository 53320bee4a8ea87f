# G-231. A stale `sampling_rate` was believed before the router's first options

**Fixed,** at the second attempt. A model that tested the input showed that it remained on a first start, and whenever options came seldom: 6 of 6 answers were ten times too high in each.
Now `sampling_rate` stands by itself only if it is 1 or the operator adds `sends_no_sampling_rate`, and otherwise an epoch needs the router's own statement after its close. [The design](../scopes-of-rates.md) has the options, the cost and what remains.
`StatedFactsTest.anUntrueRateScalesNothingOnAFirstStart` and `aConfiguredRateHidesNoChangeBetweenOptionsThatComeSeldom` show it. They, and tests in `ExportGapsTest`, `LongTimeoutsTest` and `ExportSurveyTest`, replace those that expected the setting to be believed.
The log of doubtful epochs also named too few after a second sampler's refutation (K-3011). It now goes by how long each epoch's flows lasted.

## The first attempt

A model that had not written the code gave a real switch `sampling_rate: 1000`. Its scripted router sampled 1 in 100, and first said so 75 s later. All 4 answers were `ok` and ten times too high, as at `2fe60105`.

An epoch waited only for the repeat of a statement, and a switch that has just started has none. It now waits for up to 62 s after the first record, wherever it has a reason to expect options with a rate:

- A template announces them.
- An earlier run heard them. The `.streams` file says so, and also whether they contradicted the configured rate. A refuted rate stays refuted, however seldom options come, until the setting or the router changes.

## What that left

On its very first start, a switch believes `sampling_rate` of a router that has not yet mentioned rates. That is a stated fact which nothing has refuted.

We tried waiting for every configured rate above 1, which covers that case if the options come within a minute. It makes every healthy router without options `missing` from its first minute's first answers, and 14 cases that expect earlier answers failed. So we dropped it.
The marked test that demanded it is replaced by `aRestartedSwitchWaitsForTheOptionsOfARouterThatHasSentThemBefore`, which asks less: its switch has run before. Another test of `StatedFactsTest` states the limit.

## Why no wait alone can remove it

Take a switch on its first start, with `sampling_rate: 1000`, and any time T by which it promises an epoch's answer.

1. A router samples 1 in 1,000, sends no options, and forwards 50,000 packets to an address. It exports 50.
2. A router samples 1 in 100, first sends options and their template after T, and forwards 5,000. It exports 50.

Their datagrams are the same up to T, so the switch does the same for both. The first is healthy and its fact is true, so it must contribute by T, with an interval around 50,000. That is wrong for the second.
An interval that held both would have to hold every rate, and every answer of the first would be `degraded`.

A longer wait only moves T. An epoch is final within 100 s, and a router may repeat its options every ten minutes or more. The minute that we tried would not have been sure to cover even the case above, at 75 s.

## The operator is told

The answers stand, since a revision only adds switches. When the router contradicts the setting, `BelievedRate` names the epochs that were reported since the router last confirmed it, or since the start, and says if earlier runs may be affected too.
That is logged, is the switch's `problem` for the epochs that the change costs, and leaves `sampling_rate_refuted` among its events. It also covers a router whose options come too seldom to wait for.

`StatedFactsTest.theEpochsThatRestedOnARefutedRateAreNamed` is the second history, and the test before it is the first.
