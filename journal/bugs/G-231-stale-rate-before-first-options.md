# G-231. A stale `sampling_rate` was believed before the router's first options

A model that had not written the code gave a real switch `sampling_rate: 1000`. Its scripted router sampled 1 in 100, and first said so 75 s later. All 4 answers were `ok` and ten times too high, as at `2fe60105`.

An epoch waited only for the repeat of a statement, and a switch that has just started has none. It now waits for up to 62 s after the first record, wherever it has a reason to expect options with a rate:

- A template announces them.
- An earlier run heard them. The `.streams` file says so, and also whether they contradicted the configured rate. A refuted rate stays refuted, however seldom options come, until the setting or the router changes.

## What remains a limit

On its very first start, a switch believes `sampling_rate` of a router that has not yet mentioned rates. That is a stated fact which nothing has refuted.

We tried waiting for every configured rate above 1, which covers that case if the options come within a minute. It makes every healthy router without options `missing` from its first minute's first answers, and 14 cases that expect earlier answers failed. So we dropped it.
The marked test that demanded it is replaced by `aRestartedSwitchWaitsForTheOptionsOfARouterThatHasSentThemBefore`, which asks less: its switch has run before. Another test of `StatedFactsTest` states the limit.
