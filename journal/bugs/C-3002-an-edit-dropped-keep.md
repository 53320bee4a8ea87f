# C-3002: The console's Edit silently dropped `KEEP`

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** Adding `KEEP` gave "Fits", and nothing was kept.

**Cause.** `keep_days` was among neither the fixed nor the editable fields.

**Fix.** It is fixed, so the edit is refused, as the API refuses it.

**Test.** `ConsoleCoverageIT.anEditOfKeepIsRefused`.

**Cost.** None.
