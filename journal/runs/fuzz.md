# Extreme requests

`FuzzIT` was run with seeds 1 to 6, for 8 to 16 epochs of requests each, on three cores that other clusters shared. Seeds 1 to 3 ran at `f3a83809`, and seeds 1 and 4 to 6 after the fixes below.
About 1,500 extreme queries were admitted in all. **It found no bug.** The very first run failed on the test's own check of the logs, which took the trace of a refused transfer of leadership for a bug.
That check now looks for the exceptions that a bug would throw.

One case was made by hand. Fifty queries listed keys with two of the longest labels each, in a flood, which made about 160 MB of answers an epoch. Coordinators with 1 GB carried that, and another owner's answers were read within 0.5 s.

Random requests seldom fill a limit that takes many of one kind. Working out each of [the limits](../../docs/reference/limits.md) at its edge found five bugs:
[R-13](../bugs/R-13-large-plan-fills-the-heap.md), [A-13](../bugs/A-13-replies-too-long-to-send.md), [A-14](../bugs/A-14-old-lists-keep-their-labels.md),
[S-12](../bugs/S-12-progress-too-long.md) and [I-21](../bugs/I-21-losses-unseen-at-further-samplers.md).
