# L-107. One failed write of a vote leaves sound voters without a leader

**Fixed.**

## How it showed

Found by a model that tested the log and had not written it, with 8 s without inodes.

## Cause

The error ends Ratis's election thread, and leaves a candidate with no timer.

## Fix

The watchdog restarts a server that for 5 s is a candidate, or has an unsaved term, and neither asks for a vote nor saves a term. A refusal or a pre-vote now raises the durability mark only to the term on the disk. By reading, the restart would otherwise find its disk behind its mark, and wait for the dead leader. A follower saves its term before it acknowledges.

## Test

`ProgressIT.votersThatFailedToSaveAVoteStandAgain` failed before, and passes.

## Cost

None in normal running.
