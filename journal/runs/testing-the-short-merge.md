# Testing the short merge, kept merges and lazy safeguards

A model that had not written the code read the standing merge, the guessed sketches, the counts that a revision builds on, and `RevisionSafeguards`. It looked above all for a wrong answer, and found none. It found one broken promise, and traced one failure of the full test run.

## What held

**Reading.** A guessed sketch is used only if it was made at or below the merge's level, over exactly the scan's reports, and the cutoff is rescaled with rounding towards more candidates.
Kept sketches and counts are used only for a superset of their senders, with the same shape, at a level that they cover. Participants compare their premises at the declaration, so an edit, a list or a secret between the request and the close fails the merge, and changes no answer.

**A new property,** `MergeTest.wrongGuessesAndKeptCountsChangeNoAnswer`, compares every answer with plain sets. Each merge takes its guesses from one over other switches, with shares whose cutoffs differ up to a thousandfold, and with other sampling levels. Chains of revisions follow. It passed 400 seeds, of which 60 stay in the tests.
It has no windows, top N or thresholds by label. Those were covered only by the simulation.

**The simulation,** with seeds from 710001, before the two fixes. No run broke a promise.

| scenario | seeds | scenario | seeds |
| --- | ---: | --- | ---: |
| `STANDARD` | 150 | `FAR_SITES` | 40 |
| `CHANGES` | 100 | `FLOODS` | 30 |
| `WINDOWS` | 100 | `FULL_UPLINKS` | 10 |
| `TOTALS_AND_RANKS` | 60 | `TENFOLD_STORM` | 6 |
| `SITES` | 60 | | |

None of these has the 1,000 switches that an answer needs to do without a slow one, so `Decoder.defer` ran only in the runs of M-901.

## What failed

- [M-901](../bugs/M-901-slow-switch-waits-for-a-dead-home.md): a slow switch's revision came 34 s after the close when another switch died with its home. It now comes after 9 s.
- [M-902](../bugs/M-902-standing-merge-omits-a-whole-report.md): a standing merge left out a whole report whose switch had no home.

## The changed tests

- `SendBufferTest`: the model has the new order of resends, and still demands the exact next frame. It is as strict as before.
- `LastResortTest`: its workers were slowed from 470 to 550 ms a task, and from 400 to 470, since the merge has one task fewer. That is needed to reach the last resort, but no case was left at 400 ms.
  Two are now, with the same checks of deadlines, revisions and truth through faults. We expected no last resort at that speed, wrongly: seed 7 had it for two answers. So the new case does not count them.

## Not run

No faults were made on real processes, and `FULL_LINKS` and `FLOODED_FLEET` were not swept.
