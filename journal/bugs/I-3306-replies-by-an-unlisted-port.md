# I-3306. Replies that entered by an unlisted port vanished

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A biflow came from the core, and its replies by a port in neither list. They were left out of `ok` answers.

## Cause

Replies were judged by whether their port was at the edge, and any other port passed for the core.

## Fix

Only a listed core port skips replies. Others go to `EdgePorts`, as flows do, whether they are in reverse elements, in 23 and 24, or in the responder's.

## Test

`UncountedTrafficTest.repliesThatEnterByAnUnlistedPortCostTheirEpochAndThoseFromTheCoreNothing`.

## Cost

A port that is only ever an output must be listed, if its records may count replies.
