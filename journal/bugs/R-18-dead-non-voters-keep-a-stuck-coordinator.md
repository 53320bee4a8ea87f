# R-18. While a non-voter was down, a coordinator whose log was stuck stayed in the view

## How it showed

Found by an independent tester of the core. Of three voters and a non-voter, the non-voter was killed. Then one voter's disk was full for 70 s.
In 14 epochs revision 0 came from the last resort for some queries, and lacked half of the switches. Six of those epochs lacked them for good. No answer was wrong.

## Cause

A coordinator that cannot reach the log asks to be left out of the view. `MembershipView` granted that only while no more were out than the failures that are tolerated.
That number comes from the voters alone, but a dead non-voter used it up. With two dead non-voters the view was congested for good, and no request was looked at.
The stuck coordinator went on taking part in merges, whose answers it could not propose.

## Fix

A non-voter that is silent, and of which no statement has come by any way, is left out without counting as one of the tolerated failures. It is then no sign of congestion either.
A coordinator whose log is behind is left out whenever a majority of the voters remains. That also covers a stuck non-voter beside a dead voter.

While links really are congested, requests are still ignored, since every log then falls behind now and then. A disk that fills during such a congestion was not tried.

## Test

In `MembershipViewTest`, `aVoterWhoseLogIsStuckIsOutHoweverManyNonVotersAreDown`, `aNonVoterWhoseLogIsStuckIsOutWhileAnyOtherNodeIsDown` and `nonVotersThatAreDownAreNoSignOfCongestion` fail without the fix.
`aVoterThatTheMajorityNeedsStaysThoughItsLogIsStuck` is the control, and a property holds every view with non-voters to a majority of the voters.
The tester's case was run again on real processes, with the full disk at the first coordinator and then at the second. Every revision 0 had every switch.
The simulation has no non-voters, so its tests show only that other clusters are unharmed.

## Cost

More coordinators can be out at once than a switch has spare holders. A switch whose holders are all out connects to another, and sends again what it has kept. Nothing changes for a cluster of up to six coordinators that all vote.
