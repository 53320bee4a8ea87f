# H-110. A batch's attempts past a quota are not audited

**Fixed.** The audit log has a batch's attempts past a quota, with their number.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. Three got 403, and the log had none. Sent singly, all three were there.

## Cause

`BatchDraft.add` sends the log only what fits, and refusals that have a key.

## Fix

A draft sends each such attempt to the log, without its query. They share one audit entry for each log entry: with one each, 500 batches could push everything else out of the audit log.

## Test

`BatchesTest.attemptsPastAQuotaAreAudited`.

## Cost

About 200 bytes of log for each attempt.
