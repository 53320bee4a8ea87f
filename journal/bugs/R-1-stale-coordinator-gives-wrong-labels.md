# R-1. A coordinator whose log was behind put the wrong labels into an `ok` answer

## How it showed

Found by an independent review of the merge, at `71beb445`.

A prefix list changed while one coordinator was paused. It came back just as another was lost, and so took part in a merge before its log had caught up.
The answer was `ok`, and gave one customer's traffic another customer's name. That happened in 3 of 11 rounds on real processes.

## Cause

Switches report labels as numbers, which mean something only within one version of a list. Each participant of a merge went by its own catalog, and nothing compared them, with each other or with the log.

## Fix

`Premises` names what an answer takes from the catalog: the plan's base, the versions of the query's lists, the hash secret of a distinct count, and the last change of the fleet (an enrolment, a retirement or a revocation).
Each participant sends its premises with its declarations, and an assembler that has others fails the merge, which is started again after 40 ms.
All participants may be equally stale, so each proposed answer carries its premises too, and the state machine keeps it only if they are its own.

A change of the fleet after an epoch's close is not insisted on. Otherwise a long series of enrolments would hold up every answer.
The first fix compared only the newest change, so one after the close hid one from before it, and `missing` could be stale. The state now keeps the last change of each epoch that is open to answers (`FleetChanges`).
Participants and the log compare the last change before the close. Each scanner also leaves out, by the merge's own catalog, a switch that is retired or revoked and in no answer yet.

## Test

`UnusualOrdersTest.aCoordinatorThatMissedAChangeOfAListGivesNoKeyAnotherLabel` replays the case in 20 simulated runs. `StaleParticipantTest` covers the merge's check, and `StaleAnswersTest` the log's.
The case on real processes gave no wrong answer in 20 rounds of 20.
`StaleAnswersTest.anAnswerThatMissedAnEnrolmentIsRefusedThoughAnotherEnrolmentFollowedTheClose` and `StaleParticipantTest.noAnswerComesUntilBothKnowOfAChangeOfTheFleetThoughAnotherFollowedTheClose` cover changes on both sides of a close. Both fail without the second fix. After it, the scenario `list-failover` of `lab/promises/check` passed on real processes (seed 7406, 80 answers).

## Cost

A merge with a stale participant gives no answer until that one has caught up or has left the view. The wire's version became `highwater/3`.
Proposals in the log have two new fields, and snapshots two. Entries that lack them are applied as before, and so are changes of the fleet whose `Caller.rules` is under 2.
