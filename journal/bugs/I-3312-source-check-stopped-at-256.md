# I-3312. `source check` stopped at 256 routers in silence

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Of 300 it printed 256, and exited with 0.

## Cause

Its limit was older than collectors of 1,000 routers, and nothing reported it.

## Fix

The limit is 2,000. Beyond it the command names a router that was left out, and exits with 7.

## Test

`ExportSurveyTest.aFullCollectorsRoutersAreAllCheckedAndAnyBeyondTheLimitAreNotLeftOutInSilence`.

## Cost

More memory for more routers, which was not measured.
