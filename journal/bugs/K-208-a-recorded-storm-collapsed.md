# K-208. A recorded storm with two coordinators killed collapsed

**Not reproduced.** A lead from [one run that kept no logs](../runs/toward-the-targets.md): 29% of its answers were `ok`, and 3,852 never came.

In [twelve such storms](../runs/twelve-storms-with-two-killed.md), with another seed, no answer was missing. The slowest took 4.8 s, and the emptiest epoch had 61% of the switches. Seven failed for such epochs, which is [K-3030](K-3030-two-deaths-in-a-storm.md).
The collapse's cause is still unknown. [K-3017](K-3017-an-overdue-epoch-got-no-turn.md) could explain answers that never came, which is only reasoned.
