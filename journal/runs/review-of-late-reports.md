# A review of the fixes for late reports

A second reader tried to break the fixes of PF-2, PF-5, K-11, PF-4 and K-17. Runs were on 3 cores of 32, at a load of 45 to 105.

## What broke

Each is fixed, with a test that failed before.

- **`/readyz` did not wait for a peer whose connections were slow to come up,** so the next restart could take the last copy ([PF-2](../bugs/PF-2-rolling-restart-loses-late-reports.md)).
- **A restarted holder refused a revoked contributor's frames,** which the revisions of that epoch need (PF-2).
- **After a long absence, the first coordinator looked at every epoch of it in every tick,** at a cost that grew with the square of its length ([K-11](../bugs/K-11-late-reports-miss-their-revision.md)).
- **A stolen key's second report kept a late switch out for good** ([K-7](../bugs/K-7-stolen-switch-key.md), which says what is left).

## What held

- Frames are still told apart by switch, run and sequence, and a merge gives each switch to one holder. Reading found no way to count one twice, or to bring a revoked key's frames into a first answer.
- A full send buffer drops kept epochs before new frames, and what is stored without a majority is bounded by the pool. Both were read, not run.
- In 30 seeds of `FULL_LINKS` with killed and paused switches and killed coordinators, no answer was late. One lacked a switch in revision 0, while a coordinator was dead. Nothing was run with 4,000 switches.
- `lab chaos --seed 7303 --live --workload wide,switches=9,load=0.1 --queries 150 --kinds kill-all --faults 4` changed no answer, and had every total exact. It failed `ENVELOPE_COVERS` (PF-6), with 9 of 224 envelopes too low.

## What repeated kills lose

In that run, two epochs never got their exporters and five never got one switch. In the author's run with two kills, one epoch and three did.
A report that no coordinator could take within 30 s is not promised. But coordinators were up in time for some of these, so the promise was probably broken. It is the open rest of K-11.
No switch counted a dropped epoch: a full buffer gives up answered epochs and acknowledged frames without counting them. A second restart also forgets that the window was held.
`lab check` judged none of these epochs, because a run ends less than 40 s after its last outage.

## The changed tests

- All eight cases of `OutagesTest` that these fixes added or unmarked fail on the code from before the fixes.
- **The excuse in `lab check` was too wide.** It skipped a whole epoch after all coordinators were down for 10 s, though the contract promises a revision to every report that arrives.
  It now excuses only a switch that says it has dropped an epoch. The earlier checker skipped every epoch without a majority, so nothing that it caught is hidden.
- **The allowance for late revisions on `FULL_LINKS` excuses a promise.** It is as it was before these fixes, and 2 of 40 seeds need it. The marked test that stood for it could fail for another reason alone, so it now has its own.
- `LateReportsRevised` and `LateNotLost` excuse less than before in the sweep. Their forms without excuses now allow for a lost majority and a full send buffer, as the contract does.
- `EpochWatermarkTest` now lets switches hear of the newest epochs 40 s later after a long outage. They only keep those frames longer, so that is accepted.
