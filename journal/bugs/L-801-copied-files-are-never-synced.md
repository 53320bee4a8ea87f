# L-801. A power cut soon after a copy of the data directories lost every log

**Fixed.** A coordinator syncs all of its log's files before it starts Raft.

## How it showed

Found by the model that fixed recovery, in the first run of `lab chaos --kinds power-cut` (seed 7). Each coordinator in turn was stopped, copied to a new volume with `cp -a`, and started. Ten seconds after the last, all lost their unsynced writes.
Every snapshot then had empty files, so all three logs counted as lost, with what had been acknowledged since the copies.

## Cause

A node synced what it wrote, and took what it found at a start to be durable. The kernel may hold a copied file for 30 s.

## Fix

`LogDisk.enterTerm`, which comes before each start of Raft, syncs the whole folder.

## Test and cost

`CombinedFaultsIT.filesThatWereCopiedIntoPlaceAreSyncedBeforeANodeServes` watches the system calls, and the fault, which is unchanged, uses real volumes. A start takes one more round of syncs, made side by side.
