# K-211. Each election puts an outage's backlog off

**Open.** On starved cores with repeated elections, an outage's epochs were published 100 s after the majority's return, and windows had no answers meanwhile.

## How it showed

Found by a model that read what the journal admitted, in [a check of the promises](../runs/promises-after-the-redesigns.md).

## Cause

Not traced. A backlog rests while the newest epoch lacks answers, which is most of the time when merges keep being abandoned. See [K-36](K-36-backlog-takes-long.md).

## Fix

None was tried.

## Test

None of its own. `OutagesTest.aBacklogIsAnsweredThoughTheCoordinatorsKeepStalling` has milder stalls, and passes.

## Cost

None.
