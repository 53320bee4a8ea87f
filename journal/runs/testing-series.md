# Testing series

A model that had not written the code held series to the contract, for half an hour on a shared machine.

## What failed

- [Y-1](../bugs/Y-1-ready-before-its-history.md): a coordinator was ready before it had its history, so emptying disks in turn could lose it. Fixed. In `HistoryBench` with 1.8 GB, it is now ready after 48.9 s with all of it, and the slowest of 90 answers meanwhile came 330 ms after its close.
- [Y-2](../bugs/Y-2-overview-without-series.md): the console could not plot an overview that `a409e46f` had turned on. Fixed.
- The same run, at a load average of about 20, missed both targets for speed. A day's plot took 548, 345 and 432 ms, against 300 ms. A month's 95th percentile took 3.4, 4.0 and 3.5 s, against 2 s.

## What held

| run | check |
| --- | --- |
| The simulation, with a switch cut off through edits of the filter and of the threshold's kind. It is now in `OutagesTest`. | Points of one and five minutes against exact counts. |
| `SeriesThroughFaultsTest` on seeds 701 to 704 of `CHANGES`, `SITES`, `FAR_SITES` and `FULL_LINKS`. | The same. |
| Three real coordinators of `a409e46f` with the overview on, killed and started on this release. | The overview stood, and had `KEEP` once it was turned off and on. |
| On them, three kept queries through an edit, a changed list, switches that were paused for 8 s, and a cancel. | The points were the same on all three, and agreed with the last revisions' intervals. These were not checked against exact counts. Each key could be asked for by its text, as could a label with a comma and quotes. |
| Fifteen odd or bad ranges, steps and keys through the API, and four through the command line. | Each refusal named its field. CSV gave a label that began with `=` an apostrophe. |
| `SeriesIT`, with each disk emptied as soon as the last was ready. | The series was whole. |

## Not run

A full disk under `history/`, a full `history` budget on real processes, sFlow routers, Grafana, and a return to 10 GB.
