# X-4008: `HighwaterSwitchRefused` missed each reason's first burst

**Found by** a model that tried the shipped rules in `promtool`.

**Cause.** A reason's counter was made by its first refusal, so Prometheus saw no rise.

**Fix.** The reasons are an enum, and all their counters exist from the start.

**Test.** `RefusalCountersTest` fails without it.

**Cost.** Seven series for each coordinator.
