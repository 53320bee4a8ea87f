# H-110. A batch's attempts past a quota are not audited

**Open.** Queries of a batch that are refused for a quota do not appear in the audit log.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Three got 403, and the log had none. Sent singly, all three were there.

## Cause

By a reading: `BatchDraft.add` sends the log only what fits, and refusals that have a key.

## Fix

None has been tried. Proposed: send those attempts too, or one entry with their number.

## Test

None in the project yet.
