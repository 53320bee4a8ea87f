# C-3007: Alerts showed an early notice's lower bound as the rate

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** A flood of 104 Mbps read "12 Mbps to 12 Mbps" for a minute, and was sorted by that.

**Cause.** The page ignored `early`.

**Fix.** It says "at least", and lists such alerts first, since they may be of any size.

**Test.** `ConsoleCoverageIT.anEarlyNoticesFigureIsCalledALowerBound`, which marks a real alert as early.

**Cost.** None.
