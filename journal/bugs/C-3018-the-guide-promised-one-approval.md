# C-3018: The guide promised that the console approves a whole incident

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** 32 routes needed 32 dialogs. Cancelling an overview's query did not warn that its history leaves the panel.

**Cause.** The guide said that the page "does the same" as the command line.

**Fix.** The guide says that the page approves one key's routes at a time. The dialog warns if the query is a panel's.

**Test.** `ConsoleDetailsIT.aPanelShowsItsMeansAtEveryWidthAndRangeAndWarnsBeforeItIsCancelled`.

**Cost.** None.
