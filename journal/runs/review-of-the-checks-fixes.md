# A review of the fixes that the third check made

A second reader tried to break the fixes of [PF-15](../bugs/PF-15-list-shown-with-an-epoch-that-moves.md) and [PF-16](../bugs/PF-16-latest-answer-absent-after-an-outage.md), and the fixes of two other reviews.
All runs shared three cores, at a load of 11 to 49.

## What broke

- **A filling disk can make a revision late** ([K-1](../bugs/K-1-keys-and-answers-expire-early.md), open). In 47 random simulations, two switches were paused and returned 1 to 5 s apart, while merges were slow.
  In 3 the second switch took 10.1 to 10.8 s, where it took 7.4 to 9.7 s with room on the disk. With quick merges the longest of 8 was 5.2 s.
- **Slow merges alone can too.** In 8 more of the 47 it took over 10 s with and without room, and in one of them over the 13 s that were watched. In another it took 10.04 s only with room.
  Each task of a merge took 124 ms or more, and nothing stalled. That was put down to [R-10](../bugs/R-10-cold-switches-starve-coordinators.md), and is compared with `fde09d94` below.
- **A forced start ends the revisions of earlier epochs** ([K-11](../bugs/K-11-late-reports-miss-their-revision.md), open). The documents at `71beb445` said only that what came later is lost. It now has a marked test.
- **[PF-17](../bugs/PF-17-new-sampling-unknown-to-admission.md) is mostly fixed.** The rerun of its seed, and a run each of `LiveTrafficIT` and `RouterExportsIT` beside it, were stopped unfinished on the full cores. `RouterExportsIT` then passed alone, and `AdmissionIT` had.

## What held

- **PF-15.** `recorder-3` with seed 9109 passed at `2e9e64d5`: `LIST_KEPT` broke in 0 of 6,557 reads, and `METRICS_LATEST` in 0 of 10,989.
  By reading, a list that is removed, made again or replaced twice while pending shows no version that is older than an acknowledged one.
- **PF-16.** By reading, the search for a query's newest answer is bounded by its own epochs and by the retention. A query whose last answer has expired is absent until its next, so the changelog now claims less.
- **Late merges amid brief stalls.** After two or three of them, with three and five coordinators, three epochs had few switches, none was late, and the next nine were whole.
- **A coordinator that cannot catch up.** In 12 simulations on full uplinks, two of three were killed, and one came back at once but did not catch up for 20 s or for good. In four of them the third also paused for 3 s. No epoch lacked a switch in the end.
  The writing of reports in slices was only read.

One thing was seen by reading, and not tested. `PrefixListState.bringForward` replaces a pending list in two steps, and a `GET` between them would not find it. That takes a forced start on a fast clock, and lasts microseconds.

## The changed tests

- `DeliveryTest.theReplyForAListThatTakesSecondsToSendNamesTheEpochFromWhichItReallyHolds` waits for the same event, the saving of version 2, and asserts the same. It is as strict.
- The stand-in server of `HighwaterClientTest` states the 35 s that the client used to work out from epoch 7. It is as strict, and `DeliveryTest` checks that a real coordinator sends the field.

## A further reading

Another reader went over what this review changed or left open, on two cores at a load of about 30.

- **The late revisions are no regression.** The 24 of those simulations whose tasks took 120 ms or more were run at both commits, with room on the disk. A revision took over 10 s in 12 at `fde09d94`, and in 10 at `2e9e64d5`.
  Single cases move both ways. The longest took over 20 s then, and 18.4 s now. R-10 spoke only of a shortage that also costs first answers, and had no test of this. It now has a sentence and a marked test.
- **PF-17's fix held,** by reading and in unit tests. A refresh records the very rates that made it due, so one rise causes one refresh, and no switch can shorten the rest of three times the last one's work. Verdicts use the old snapshot meanwhile.
  A wavering rate now has a test. In a large fleet some rate may rise in every epoch, and refreshes can then take their quarter of a core while answers are due. That was not measured, and seed 9230 was not run.
- **PF-17's first marked test was wrong:** it asked for a refresh though nothing had changed. Its replacements tell of a new rate, and the marked one keeps the limit of one epoch.
- **`SpreadFloodTest` is as strict.** Its stand-in gave a catalog where the merge now asks for a number. It gives the interface's default, and no assertion changed.
