# K-3018. The rough storm with two coordinators killed collapsed

**Open: not reproduced, and not shown to be gone.** Found by a model that read the project's record and had not written the code. [Three runs of three](../runs/after-the-known-losses.md) had waits of up to 34 s.

[Twelve such storms](../runs/twelve-storms-with-two-killed.md) did not collapse. The slowest answer took 4.8 s, and no more than two epochs in a row were late. In two runs those were the last two, so no recovery was seen there.
Starved cores, on which it collapsed again later, were not tried, and the collector's pauses were not measured. No test is marked, since none is known that fails for this reason.
