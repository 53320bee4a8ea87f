# D-3. A replaced machine takes the seat from a successor that paused

**Fixed.** [PF-302](PF-302-successor-away-for-longer.md) has the successor that is away for longer.

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither. `MovedVoterIT.itsOldMachineMakesNoMajority` had failed by chance. A pause of 3 s between its last two thaws gave the very same message.

## Cause

One poll in which nobody had heard the holder for a second was enough for a claim. A voter that had just woken gave such an answer.

## Fix

A displaced disk adds up the silence that its polls vouch for, at most a second each, and needs 15 s. Time in which it or the voters slept adds nothing. Links also leave an earlier machine on its keepalives, and not only on its answer to a poll; that part has no test of its own.

Requiring an operator's order was considered and dropped, since a machine that reboots with an old disk must come back by itself.

## Test

`MovedVoterIT.aMovedVoterKeepsItsSeatThoughItWakesLast` and two cases of `ScriptedFaultsTest` failed before, and pass.

## Cost

A displaced disk returns 15 s later.
