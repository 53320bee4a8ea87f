# K-22. Two voters lose acknowledged queries

**Open.** With two voters, a replaced machine that runs again beside an emptied disk loses acknowledged queries, though its successor's disk has them.

## How it showed

`SeededFaultsTest` lost data on seed 200. That fault was then held back in the test (K-62), and limit A was widened. Neither has been put back.

## Cause

Only the other seat knows that a machine was replaced, and that is the disk which was lost.

## A fix to try

With two seats, have an empty disk that has no mark wait for a forced start. No machine is then replaced under the same id. This was only reasoned.
