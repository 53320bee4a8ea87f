# C-3004: The overview showed old traffic as live when no switch reported

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** With every switch paused, the last figure stayed "Live", follow-ups said "ok, now 0 bps", and revisions never filled the hole.

**Cause.** The page threw `no_data` answers away, so it neither showed them nor read them again.

**Fix.** They are points without a value, which say "No data" and are read again for three minutes. Those that only await flow exports are still left out. A revision later than that needs a reload.

**Test.** `ConsoleCoverageIT.withoutSwitchesTheLiveViewsSayNoData`, with real pauses. The overview with late exports has no test.

**Cost.** While a switch is missing, a panel reads 36 answers again each epoch, where it read 22.
