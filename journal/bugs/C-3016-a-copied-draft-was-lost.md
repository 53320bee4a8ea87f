# C-3016: A draft that began as a copy was lost at a reload

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** After "Edit a copy" or "Ask by its labels", a reload brought back the starting text.

**Cause.** The address still named the source, which wins over the saved draft.

**Fix.** The first change takes the source out of the address.

**Test.** `ConsoleDetailsIT.aDraftThatBeganAsACopyOutlastsAReload`.

**Cost.** None.
