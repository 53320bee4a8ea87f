# SC-1. 20,000 switches are late at a site's loss

**Open.** With 20,000 switches and 2,000 queries, the epoch in which the leader's site is lost misses the deadline, and so can the first epoch. After the site's return, an epoch lacks healthy switches.

## How it showed

In [two recorded runs](../moved-switches.md#on-many-machines) on 15 coordinators, the loss took 3,165 and 3,466 ms, and one first epoch 3,416. The epoch that closed 5 s after the return lacked 0.2 and 0.4% of the switches. No answer was wrong.
On machines whose hosts withheld up to 45% of their time, calm epochs lacked up to 3.3%, and one took 4 s.

## Cause

In the second run the lost site was out of the view 180 ms before the close, but the merge without it began only at the cutoff, at 1,645 ms. A seal was read at 1,704, so some reachable switch was probably awaited until then.
That merge took 1.5 s, where a calm one takes 0.45. Its candidates took 700 ms, and its commit up to 360. Its reducers had not reduced before, and the whole epoch was being copied between sites. Which of those matters was not traced.

At the return, 4,500 switches changed homes, and 2,200 in the next epoch, when a healthy home left the view for a moment.

## Test

None. `SiteOutagesTest` loses one of five sites in time, since the simulation has 20 light switches, and no compiler that must warm up.
