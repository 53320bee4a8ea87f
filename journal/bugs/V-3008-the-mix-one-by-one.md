# V-3008. Submitting 500 queries one by one takes over 27 s

**Open.** Found by a model that checked the targets and had not written the code. Eight clients, under the traffic of 100 switches, should need 10 s on six cores.

With three new coordinators and `wide,seed=5511,switches=100` on four cores of a machine at a load of 50 to 65, it took 24.6 and 28.7 s. The cores were full, and about 300 queries were admitted.

| of the first run's 97 CPU-seconds | |
| --- | ---: |
| the coordinators' compilers | 28 |
| the log, with its state machine | 17 |
| the switches | 18 |
| the report path | 12 |
| pricing, of which half is for counter-offers | 6 |
| refreshing the model | 4 |

No one cost stands out but the compilers', and [higher thresholds for them](../short-of-processors.md#the-coordinators-thresholds-were-taken-back) have lost before. Less inlining in Protocol Buffers gave 28.8 s, so nothing was changed.
The same queries as one batch take 2 to 5 s. It has no marked test.
