# A-5406. A port's rate was ignored if another stream stated it

## How it showed

Found by a model that tested the fixes and had not written them, with scripted routers and real processes. A card stated 1 in 1,000 for its domain, and domain 0, or a second source port, stated 1 in 100 for one port. That port's traffic was ten times too high in `ok` answers.

## Cause

Another stream's statement either gave a rate or was ignored, and it was ignored once the record's own stream announced any. Also, only the latest stream of each domain was kept.

## Fix

A statement that may not give a rate can still contradict one ([the design](../scopes-of-rates.md#every-statement-must-agree)). A stream without traffic gives the rate of a port that the record names, so the tester's router now counts, and rightly.

## Test

`RivalRatesTest.noRecordHasAnotherMonitorsRateAndAPlainRouterCounts`. `anIdleCardsRatesCostAnotherCardNothing` is the healthy case.

The tester's routers were played again on real processes, once, and no answer was wrong. Those with a rate of 100 counted, and that with 0 was `missing`, as was its control.

## Cost

A port's or card's first rate costs the open epochs that another card has scaled by a different, wider rate. A router that restarts on another source port without a port's former rate is `missing` for three rounds of options, or an hour if only one had been heard.
