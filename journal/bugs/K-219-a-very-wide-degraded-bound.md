# K-219. A degraded sum's bound was 400 times too wide

**Not reproduced.** The author of [prompt seals](../prompt-seals.md) saw it in a storm, and did not trace it.

It was tried in virtual time, on `kestrel` with 120 switches and seed 5, which admitted 267 of the mix. No sum was degraded at three times the traffic. At ten times 22 were, and the worst had 2.6 times the epsilon that it asked for, at over four times its envelope. On `wide` with 40 switches, the worst of any query was 2 times, in a storm after an outage.

The full fleet was not tried, and nor was a shortage of processor time. A degraded bound is promised only to be true. No test was added.
