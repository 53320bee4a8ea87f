# W-2. A window is degraded inside its envelope

**Open.** For one window after a revocation or a retirement, a distinct count is `degraded` if a key is near its threshold, and any window can be if its traffic gets far more keys than it had at admission.

The answers are true to their stated bound, and say why. There were three ways.

## A replaced secret

A revocation, a retirement, a coordinator's removal or a restore replaces the secret that windows hash pairs by. A pair then has two coupons, so lower ends are halved until the window has passed that epoch.

Epsilon used to be computed for any key that there could be, so every such answer was `degraded`. It now goes by the keys that are there (`KeyListing.byIntervals`). An answer stays `ok` unless one is really in doubt, or its interval is too wide.

**The rest cannot be fixed.** Let a source reach 0.7 T destinations before the change, and 0.7 T after it. The dismissed node can choose the first so that none is sampled, and the second to be the same ones or new ones.
The reports are alike, and the true count is 0.7 T or 1.4 T, so no answer can have an epsilon under a third. Reporting under both secrets for a while does not help: that node can keep the new ones out of the old sample too.

`SlidingWindowsTest.aDistinctCountStaysOkThroughARevocation` failed before. `aDistinctCountStaysOkThroughARevocationThoughAKeysPairsWouldPassIfNew` is marked as expected to fail.

## A share on sampled input (fixed)

It was admitted for the samples of its full window, and had fewer while that filled. No answer can make up for samples that do not exist yet, so it is now admitted for its first epoch, or refused with the usual offers.
The cost is that a longer window no longer buys a lower share on such input. It still buys a lower rate. `WindowAdmissionTest.aShareOfSamplesMustBeAccurateFromItsWindowsFirstEpoch` fails without the fix.

## Memory

Admission reserves memory for today's skew. If traffic of the same size has far more keys above the floor, and no memory is spare, panes are cut down. This is [Q-8](Q-8-other-shape-inside-the-envelope.md) for another budget, and no fix was tried.
