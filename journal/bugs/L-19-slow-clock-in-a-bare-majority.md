# L-19. A slow clock in a bare majority gives a query a first epoch that has begun

**Open.** If only a bare majority of the coordinators is started, and one of them has a clock that is seconds slow, the cluster follows that clock. A new query's `first_epoch` can then begin before the request, and lacks switches for good. No answer is wrong.

## How it showed

In `lab sim --seeds 188 --scenario FULL_UPLINKS` at `1747ae9d`, all three coordinators were killed and two came back, one with a clock 10 s slow. Three queries were saved 4 s into their first epoch.
One of them had five of seven switches in it, and one had none. The contract lets a wrong clock cost time or contributors, but not the promise about `first_epoch`.

## Cause

`MajorityTracker` takes the latest time that a majority of the voters has reached, so that no fast clock can close an epoch early. Of two clocks that is the slower. The rule is older than this finding.

## Fix

Nothing has been tried. The switches' clocks could decide between two coordinators that disagree, as they confirm a forced start ([L-5](L-5-epochs-published-again.md)).

## Test

`OutagesTest.twoCoordinatorsThatStartTogetherDoNotFollowASlowClock` is marked as expected to fail. Its control starts all three.

## Cost

None.
