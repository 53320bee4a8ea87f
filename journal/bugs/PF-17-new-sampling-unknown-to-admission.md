# PF-17. Admission can be slow to learn that a switch samples

## How it showed

Found by an independent checker of the promises ([record](../runs/promises-after-the-third-fixes.md)).

`lab/promises/check DIR chaos-live --seed 9230`, at `43e04fa6`, broke `SAMPLES` in 1 of 11 tries. A switch had said for 7 s that it sees 1 packet in 1,024, and the preview of a sum that this cannot serve said `fits`.
The cores were 70 to 100% busy, and three other switches of nine were paused. That broke P55. The query was only previewed, so no answer was affected.

## Cause

This is inferred from the code, and not proven for that run, whose logs do not time the refreshes. After a refresh of the snapshot that took over about 310 ms, `RefreshSchedule` skips the next, and may leave three epochs between two.
Only a change of a fifth in the number of flows brings one forward, and a new sampling rate is not such a change. A view that is incomplete is also not refreshed, but admission then waits for it, so the paused switches are a less likely cause.

A second reader found the same by reading, and showed the wrong verdict in a test. The snapshot alone holds the rates, and nothing but its routine turn brought a new one in.

## Fix

A switch whose sampling rate has risen by over a fifth since the last refresh now brings the next one forward, as a change of traffic does.

Such a refresh still waits for three times as long as the last one took, so that no switch can make admission take over a quarter of a core. That left 12 s after a refresh of 3 s.
So a second thread now reads the rates alone, every 100 ms to 1 s, whatever the refresh is doing. A verdict takes the coarser of a switch's rate there and in the snapshot.
A rate that falls still waits for a refresh, which can only refuse too much. The epoch before a switch's statistics say that it samples is [K-12](K-12-other-ways-to-degrade-inside.md).

## Test

`QueriesTest.aSwitchThatBeginsToSampleIsKnownBeforeTheNextRoutineRefresh` shows the verdict, and fails without the fix. `RefreshScheduleTest` covers when a rate brings a refresh forward, and the limit.
`QueriesTest.aSwitchThatBeginsToSampleIsKnownWithinAnEpochHoweverLongARefreshTakes` holds up the refreshing thread for good, and wants the refusal within an epoch. It fails without the second thread.
It replaces a marked test that asked for an early refresh, which a verdict no longer needs.
**A rerun of seed 9230 with the first fix gave no verdict.** It shared three cores with builds and tests, and was stopped for lack of time after 11 of its 18 faults. The 8 previews that it had recorded were all refused.
One at `a7807149`, with both fixes, was stopped at its fourth fault, since its cores were full. Its 5 previews were refused.

**A whole rerun with both fixes held `SAMPLES` in 12 of 12 tries, and failed as a run.** It had `a7807149` and the fix of [Q-16](Q-16-offer-is-refused.md), on three cores that were 93% busy, with a load average of 71 to 204. For its first four minutes another cluster shared them.
It broke `DEADLINE` (50 of 270), `READABLE`, `CONTRIBUTORS`, `LATE_REPORTS`, `EXPORTS`, `OK`, `HEARTBEAT` and `RECOVERY` (a coordinator took 136 s to be ready). All but two of the failures lie before its third fault, while the cores were shared or that coordinator was starting.
The two are an answer 45 ms late, and an epoch whose revision 0 lacked two switches. Lack of processor time is the likely cause, and none was traced. No answer was wrong or lost. Since the bug showed in 1 try of 11, 12 tries are weak evidence beside the unit tests.

## Cost

One more refresh when a switch's rate rises, at any moment of the epoch, under the same limit of a quarter of a core. Reading the rates takes one more thread, which rests 50 times as long as it works, up to a second.
