# Y-3203: One large step stopped every series, silently

**Found by** a model that tested history, and had not written it.

**How it showed.** One kept query with long labels met 72,000 pairs in a minute. No series got a point after that. Nothing was logged or counted, and `status` exited with 0.

**Cause.** A step was limited in keys and not in bytes, so the minute's command passed the log's 16 MB. `HistoryKeeper` took the refusal for a lost lead, and built the same command again.

**Fix.** A step is encoded, and cut until it has at most 5 MB. One series' exception no longer ends the others' turn, nor one bad file the writing of the rest.

Six other loops caught, logged and tried again, unseen by `status`. All of them now report to `RepeatedFailures`, which counts, logs once a minute, and names work that has failed for 12 s. Most of that work is the leader's, so coordinators ask each other for it every 5 s (`Troubles`). Apart from any cause, `status` also names each series that is two finished minutes behind.

**Test.** `SeriesTest.aStepWithLongKeysIsCutToFitTheLogAndItsBoundsStayTrue` and `aSeriesThatCannotBeRolledUpHoldsUpNoOtherAndIsNamed`; `RepeatedFailuresTest`.

**Cost.** Such a step's `unlisted_upper` rises, as it does beyond 50,000 keys. A series that cannot be rolled up still keeps everybody's panes on the disk until it can.
