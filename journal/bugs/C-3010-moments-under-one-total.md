# C-3010: A customer's report mixed moments under one total

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** The shares under one total added up to 113%.

**Cause.** A breakdown keeps large keys of other moments, with shares of other totals, and both reports listed them with the rest.

**Fix.** They stand apart, with their time and rate and no share.

**Test.** `ConsoleCoverageIT.anIncidentsRowsOfOtherMomentsAreNoSharesOfItsTotal`, on a made-up incident.

**Cost.** None.
