# L-104. Coordinators disagree about an acknowledged query after one loads a snapshot

**Fixed.** Tokens' bytes are counted alike before and after a load.

## How it showed

Found on real processes by a model that tested recovery and had not written it. A token was rotated, one coordinator restarted, and the state reached its size limit. That one accepted a query which the others refused.

## Cause

`TokenState` counted a token's bytes only when it was new, so the total drifted when a token changed.

## Fix

The total follows every change of a token.

## Test

`ReplicasAgreeTest.inEveryOutcomeAndFieldAfterEveryKindOfCommand` runs every kind of command from seeds, reloads one replica at random points, and compares outcomes and fields. Outcomes alone would show a drift only at a limit. Without the fix it failed at `tokens.savedBytes`. The only other differences were in caches and empty lists.

## Other differences

The trail now hashes each outcome's code and query number too, so a coordinator that differs for another reason stops serving within a poll or two. Wording is left out, or a release that rewords a refusal would split a cluster. It begins at a barrier, so that earlier releases' trails still compare. `PartedLogsIT.aNodeWhoseResultsDifferStopsServing` shows it for a follower and a leader.

## Cost

None was measured. The one reply that differs may already have been sent.
