# W-2. A window is degraded inside its envelope

**Open.** The answers are true to their stated bound, and say why.

1. A revocation, a retirement, a coordinator's removal or a restore replaces the secret that windows hash pairs by. A pair then has two coupons, so a distinct count's lower ends are halved until the window has passed that epoch.
   Keeping the secret would let the dismissed node hide from that query for good. The fix is to have switches report under both secrets for one window, which admission would have to reserve.
2. A share on sampled input is admitted for the samples of its full window, and has fewer while that fills. Refusing it would refuse the very queries that windows are for.
3. Admission reserves memory for today's skew. If traffic of the same size has far more keys above the floor, and no memory is spare, panes are cut down. This is [Q-8](Q-8-other-shape-inside-the-envelope.md) for another budget.

`SlidingWindowsTest.aDistinctCountStaysOkThroughARevocation` is the marked test.
