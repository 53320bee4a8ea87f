# L-48. An election amid a change of voters can stall for good

**Changing the voters of a running cluster is withdrawn.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

If the log's leader is lost in the moment in which the voters change between three and four, the other three may elect nobody until it returns. If either of two voters crashes just as one of them is being removed, they may never elect a leader again, though both run. Only a forced start ends that, and the outage's epochs are then never published. Nothing saved is lost.

## How it showed

Found by an independent tester of the operator's tools ([record](../runs/testing-the-operators-tools-once-more.md)). It breaks P59 and P61 of [the promises](../../lab/promises/PROMISES.md), and with two voters P3 and P58.

The leader was killed within milliseconds of its line `Changing to voters`. The rest then said that they waited for "a majority of the voters to elect a leader".

- **Two voters to one.** The leader was started again at once. Both waited, also after both had been restarted. A crash of the one that was leaving once did the same.
- **Four voters to three,** which is the second half of the runbook's replacement. Three ran and were in touch, but nothing was saved or published until the fourth was back.
- **A non-voter became the fourth voter,** with the same result.

Killing the leader 2 s later did no harm.

## Cause

While the voters change, a candidate needs a majority of the old ones and of the new. Ratis 3.3.0 does not let all of those take part.

- A voter that is leaving closes its server when it times out, and `RaftSupervisor.step` starts another. Ratis leaves that one `STARTING`, where it refuses every request for a vote, until a leader speaks to it.
- If only that voter has the entry that begins the change, it refuses the others' shorter logs, and may not stand itself.
- A non-voter that is given a vote stays a listener, and so refuses to vote, until the change has ended.

By a reading of Ratis, a newcomer is also `STARTING` until the leader has told it that it has caught up. That was not run.

## Fix

None has been tried. Every voter of either set should answer requests for votes. And the leader could hold that entry back from the one that leaves until a voter that stays has it.

## Test

`UnfinishedChangeTest.soDoesOneThatIsBeingRemoved` is marked as expected to fail. It shows the first cause.

## Cost

None.

## How it was closed

With [fixed seats](../recovery-with-seats.md), only non-voters change, so both sides of a change have the same voters. `FixedSeatsIT.aLeaderThatIsKilledAmidAChangeOfMembersIsReplaced` kills the leader amid an addition and a removal.
