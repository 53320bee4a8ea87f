# L-108. A leader's short disk restarts a follower's copy for ever

**Fixed.**

## How it showed

Found by a model that tested the log and had not written it.

## Cause

Such a leader takes a snapshot each epoch, and holds none.

## Fix

It gives up the lead if the other voters within reach are a majority, and all have more room. Two short disks are not helped.

## Test

`VotersDisksTest` covers the choice. On real processes, the follower that had never returned became ready.

## Cost

One election.
