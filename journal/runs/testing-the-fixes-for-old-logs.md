# Testing the fixes for old logs, revocations, fast clocks and sampling

An independent tester tried to break `34d0d5cb` ([L-25](../bugs/L-25-removed-voters-revive-an-old-log.md)), `c424e6d2` ([L-2](../bugs/L-2-revoked-coordinator-takes-over.md), at the switch),
`786d0e74` ([L-18](../bugs/L-18-forced-start-on-a-fast-clock.md)) and `9b951041` ([PF-17](../bugs/PF-17-new-sampling-unknown-to-admission.md)).
The build was `bb843fd0`, with each node as its own process, and one or two switches. Up to four clusters shared 4 cores of 32, at a load of 80 to 150, so deadlines were not judged.
No saved query was lost, and no answer that was read was wrong.

## What broke

1. **A cancel that is waiting for a leader when a start is forced still gets a fast clock's `last_epoch`.** With a clock an hour fast, no switch running and a client that kept retrying, it was 720 epochs ahead in 3 of 5 runs,
   and the cancelled query went on being answered. It was true in both runs whose client began after the start, in one with the switches running, and in one whose coordinator had restarted first.
   `Backend.send` looks for an unconfirmed start once, and `CommandSubmitter.attempt` then waits up to 1 s for a leader without looking again. New queries and lists had true epochs.
2. **One stolen key locks a switch out for good, if the switch's file lists one coordinator** (2 of 2). The thief calls that one revoked, so the switch never hears that the thief is. Restarts did not cure it, and deleting `switch-0.revoked` did.
   With three coordinators in its file the switch came back after a restart, and so it did on `fde09d94` with one. This is new, and L-2 and [security](../../docs/security.md#revocations) say otherwise.

One wait is new and is not in [recovery's list](../../docs/recovery.md#limits), though it takes a mistake. A coordinator was added with `--no-vote`, and put in the others' files without `voter: false`.
After a stop with one disk lost, the three voters waited for it (2 of 2), and said why. With `voter: false` they did not.

## What held

Each was run once.

| case | result |
| --- | --- |
| L-25 on whole coordinators, with the old disks from an earlier build, and a restart during the wait | all three waited, and nothing was lost when the present voters returned |
| the same, but one removed voter had only been frozen, and the voter whose file names the new ones was killed, started and stopped | the same |
| files that are behind the log, and a lost disk | ready |
| an upgrade of all together with a lost disk; then random bytes in `former-voters` and another lost disk | ready, with every query |
| a forced start out of the new wait | ready |
| a query, a cancel and a list after that, and after restores into three, two and one voters | the first 201 within 2 s, and true epochs |
| every coordinator's certificate rotated and revoked, and the switch killed | it kept all three, refused an old key, and went on with the new ones |
| an sFlow router that goes from 1 in 1 to 1 in 1,024 | all three coordinators refused before `/v1/devices` showed the rate. None of 3,672 requests for a verdict failed |

The switch went on stating 1,024 for the 28 s after the rate fell again, so a second rise was not tested, nor was a slow refresh.

Four runs gave no verdict, through the tester's mistakes. Two mixed builds of different wire versions, one gave a sampling rate to a file, and one found its ports in use.

## The tests that `34d0d5cb` restated

| test | is it as strict? |
| --- | --- |
| `RejoinPolicyTest.anOldDiskWaitsForItsConfiguredVotersIfNoRemovedOneTellsOfThem` | Stricter. It has the same disks, the status now carries the file, and the reason is checked too |
| `RemovedVotersIT.anOldDiskAndRemovedVotersDoNotReviveTheirLog` | Stricter. Its steps are the same, and the removed voters must now wait too |
| `RemovedVotersIT.aFileThatIsAheadOfTheLogHoldsUpNobody`, now `…HoldsUpOnlyAStartWithALostDiskUntilItIsPutRight` | **Its demand is reversed:** that cluster had to go on, and now has to wait. No test can keep the old demand beside the fix, since the disks and files are those of the bug, and L-25 records the cost. It is as strict as can be: it has the reason on all three, the way out, and two cases that must not wait |

Both classes passed. With the rule switched off, these three failed, and so did `norDoesOneRemovedVoter` and five other new cases of `RejoinPolicyTest`.

## Leads that were not run

- In a fleet of over 256, a switch that begins to sample may share a place in the old snapshot with others. `SampledInputs.volume` gives a place one switch's rate, so a sum may be misjudged until the refresh.
- The verdict on a list and the raising of envelopes still take their rates from the snapshot alone.
- A `.revoked` file does not name its authority. Another authority that gives out the same serial numbers would have its coordinators refused.
- A token that is issued under an unconfirmed fast clock may outlast the time that was asked for.
- Five voters were not tried.
