# A third reader's review of the fixes that second readers made

It covers their changes for L-2, L-17, K-7, K-11, K-13, PF-2, PF-3, PF-6, PF-7, R-3, R-13, A-13, Q-8 and live input. Most of it was reading. What was run is named.

## What broke

- **Two honest voters set their logs aside at once,** each on the other's word, which left the saved entries on no disk in use. It needs both to have restarted while the third was away, and a revocation that the third knows of too.
  On real processes the first run missed it, and the next two failed. [It is fixed](../bugs/L-2-revoked-coordinator-takes-over.md).
- **A second revoked key could have the first forgotten,** after which a forged log would be passed on. This was shown in a unit test only, and is fixed too.

## Two loose ends

- With the merge's pieces cut to 64 coupons and 64 words, three cases of `LastResortTest` failed, all on which switches an answer had by a certain time. The case that checks the answers' truth through faults passed.
  The simulation charges every task up to 40 ms, or far more when merges are slowed, however small it is. With the same pieces, over 140,000 of them, but no time charged for a piece or a join, all eight cases passed. So the answers were late, and not wrong.
- What remains of [K-7](../bugs/K-7-stolen-switch-key.md) after a home's restart now has a marked test. Beside it, the restart alone and the second report alone each pass with three coordinators.

## What was only read, and held

- The copies of the log's segments: a copy is made after any cut, and one that is cut short is never put back.
- A revoked contributor's frames are taken only from peers, and only for an epoch whose answer has that switch. The retries of a revision are bounded, and give each home a turn.
- The last resort makes no answer from a task of which a piece failed. The pacer's cap only lowers its count of bytes in flight to what the kernel's segments can hold.
- Versions of a list that wait in turn leave no epoch without a version, whichever is dropped or started first.
- A remembered stream, and a restarted probe that replaces only one.

## Doubts that were not tested

- A card's drops are charged to the time in which its counter rose. A driver that updates the counter only every few seconds could have the drops of an epoch's last moments charged to the next epoch alone.
- A pipe's disorder is remembered at the larger of its last two spells. So one straggler of 20 s, and a slight one within the hour, keep a switch in revisions for twice the time between them. Its answers stay true.

## Changed tests and checks

| change | verdict |
| --- | --- |
| `lab check` excuses only a switch that says that its send buffer overflowed | Stricter: it skipped the whole epoch before, under the same condition. It still takes the switch's word, and an overflow later in the run excuses an earlier epoch too |
| The two cases of `CheckerTest` that replace the old excuse's | Stricter. The old case's record, in which that switch lost nothing, must now be found broken |
| A 410 is excused only until the reader has seen an epoch from after the forced start | Stricter, and tested on both sides |
| `SavedAtTheLastMomentTest` strikes before delivery again, and has five more cases | Stricter, as are the two new assertions in `OutagesTest` |
| `CombinedFaultsIT`, `PipeGapsTest`, `ExportGapsTest` and `ClockStepTest` | As strict: no assertion was dropped or eased |
| `PlanSenderTest` runs its slow readers for 60 s, `CrowdedSwitchTest` has its old case back, and `FuzzIT` looks for more faults | Stricter |

## A fourth reader, on b0f67140 and ba4c6086

No sequence of restarts, new certificates or replaced voters was found that loses saved data. Two were run once each on real processes, with three voters, of which one was down while the others restarted and then got new certificates:

- If the third comes back knowing nothing of that, it rejoins by itself.
- If it already has the old serial numbers, as from `tls.revoked`, **it stays out**, and its message calls its own log the newest and points to a forced start. Once its disk was emptied it rejoined, with nothing lost.
  The runbook and [L-2](../bugs/L-2-revoked-coordinator-takes-over.md) now say so, and a marked test shows it. The message is unchanged. A start that is forced there waits while the others run.

The rest was only read. A rolling restart or rotation with every voter up leaves no reliance, and a voter that was removed is no longer waited for. The changes of ba4c6086 held: `MergeTimes` has two merges whenever it looks for the second longest.

One doubt was not tested, and is older than b0f67140. A voter that has yet to recover counts as a holder of all that was saved, though its disk may be an old copy.
If such a disk and the unheard voter both know of the revocation, the third would set aside the only current log. It would then be in `set-aside/`.
