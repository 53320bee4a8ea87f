# L-108. A leader's short disk restarts a follower's copy for ever

**Fixed.**

## How it showed

Found by a model that tested the log and had not written it.

## Cause

Such a leader takes a snapshot each epoch, and holds none.

## Fix

It gives up the lead if every other voter within reach whose log is current has more room, and there is one. Two short disks are not helped. [PF-307](PF-307-short-leader-beside-one-voter.md) corrected the first form of this rule.

## Test

`VotersDisksTest` covers the choice. On real processes, the follower that had never returned became ready.

## Cost

One election.
