# R-105. Draining aggregators lost late reports

**Fixed.** A drained coordinator hands its reports to their new holders.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

One switch was 24 s late, while three coordinators were given `aggregator: false`, 2 s apart. Its reports were in no revision, though nothing had failed.

## Cause

A revision needs every earlier contributor's frames. Only the drained nodes had those, and they neither merged nor copied them.

## Fix

At each change of the aggregators, a node that is none sends all that it holds to the present holders, as it would to a peer that had restarted.

## Test

`OutagesTest.aLateReportIsRevisedThoughTheOthersHoldersWereDrained`.

## Cost

Up to 40 s of reports cross the links again, behind all other copies. Nothing shows when that has ended.
