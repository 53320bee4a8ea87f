# K-3040. A sum that gives way first might still be inside its envelope

**Not reproduced.** The author of [the rule](../confining-a-flood.md) reasoned that a sum which overruns its reservation in a very short flood could be degraded inside its envelope.

`InsideEnvelopeTest.aLowThresholdBySourceIsAnsweredAsAskedThroughAShortFlood` admits a low threshold by source on two switches, and then as many shares as fit. Forged sources bring one switch to 99% of its envelopes at one moment, early, midway or late in the epoch. Every answer was `ok`.

Admission reserves for forged keys in a small fleet, so the rule may never have acted there. A large fleet reserves less for them, and was not tried. That is [Q-8](Q-8-other-shape-inside-the-envelope.md).
